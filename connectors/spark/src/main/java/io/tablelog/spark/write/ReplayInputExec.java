package io.tablelog.spark.write;

import io.tablelog.spark.convert.Seqs;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.streaming.operators.stateful.EventTimeWatermarkExec;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;

/**
 * Returns the rows of its child, or only advances its watermarks if {@code skipsRows} holds. Spark
 * copies it by its public constructor.
 */
public final class ReplayInputExec extends SparkPlan {
  private static final long serialVersionUID = 1;

  private final SparkPlan child;
  private final transient BooleanSupplier skipsRows;

  public ReplayInputExec(SparkPlan child, BooleanSupplier skipsRows) {
    this.child = child;
    this.skipsRows = skipsRows;
  }

  @Override
  public RDD<InternalRow> doExecute() {
    if (!skipsRows.getAsBoolean()) {
      return child.execute();
    }
    advanceWatermarks(child);
    return sparkContext().emptyRDD(ClassTag.apply(InternalRow.class));
  }

  static void advanceWatermarks(SparkPlan input) {
    Seqs.stream(input.map(node -> node))
        .filter(EventTimeWatermarkExec.class::isInstance)
        .forEach(watermark -> watermark.execute().count());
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
    return new ReplayInputExec(children.head(), skipsRows);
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
    return index == 0 ? child : skipsRows;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof ReplayInputExec;
  }
}
