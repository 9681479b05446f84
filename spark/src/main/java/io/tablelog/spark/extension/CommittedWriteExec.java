package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * The physical plan of a write whose batch is committed. Spark copies it by its public constructor.
 */
public final class CommittedWriteExec extends V2CommandExec {
  private static final long serialVersionUID = 1;

  private final transient Runnable reportDuplicate;

  public CommittedWriteExec(Runnable reportDuplicate) {
    this.reportDuplicate = reportDuplicate;
  }

  @Override
  public Seq<InternalRow> run() {
    reportDuplicate.run();
    return Seqs.of();
  }

  @Override
  public Seq<Attribute> output() {
    return Seqs.of();
  }

  @Override
  public Seq<SparkPlan> children() {
    return Seqs.of();
  }

  @Override
  public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
    return this;
  }

  @Override
  public String simpleString(int maxFieldCount) {
    return nodeName();
  }

  @Override
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return reportDuplicate;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof CommittedWriteExec;
  }
}
