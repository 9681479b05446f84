package io.tablelog.spark.write;

import io.tablelog.spark.convert.Seqs;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/** Runs its child through {@code executor}. Spark copies it by its public constructor. */
public final class ReplayInputExec extends SparkPlan {
  private static final long serialVersionUID = 1;

  private final SparkPlan child;
  private final transient Function<SparkPlan, RDD<InternalRow>> executor;

  public ReplayInputExec(SparkPlan child, Function<SparkPlan, RDD<InternalRow>> executor) {
    this.child = child;
    this.executor = executor;
  }

  @Override
  public RDD<InternalRow> doExecute() {
    return executor.apply(child);
  }

  @Override
  public Seq<Attribute> output() {
    return child.output();
  }

  @Override
  public Seq<SparkPlan> children() {
    return Seqs.collect(Stream.of(child));
  }

  @Override
  public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
    return new ReplayInputExec(children.head(), executor);
  }

  @Override
  public String simpleString(int maxFieldCount) {
    return nodeName();
  }

  @Override
  public int productArity() {
    return 2;
  }

  @Override
  public Object productElement(int index) {
    return index == 0 ? child : executor;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof ReplayInputExec;
  }
}
