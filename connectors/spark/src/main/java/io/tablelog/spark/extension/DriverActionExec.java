package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * A physical plan that runs one action in the driver. Spark copies it by its public constructor.
 */
public final class DriverActionExec extends V2CommandExec {
  private static final long serialVersionUID = 1;

  private final String description;
  private final transient Runnable action;

  public DriverActionExec(String description, Runnable action) {
    this.description = description;
    this.action = action;
  }

  @Override
  public Seq<InternalRow> run() {
    action.run();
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
    return description;
  }

  @Override
  public int productArity() {
    return 2;
  }

  @Override
  public Object productElement(int index) {
    return index == 0 ? description : action;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof DriverActionExec;
  }
}
