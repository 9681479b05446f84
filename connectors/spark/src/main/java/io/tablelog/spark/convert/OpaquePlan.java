package io.tablelog.spark.convert;

import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/** A leaf that hides a plan from Spark's optimizer. Spark copies it by its public constructor. */
public final class OpaquePlan extends LogicalPlan {
  private final LogicalPlan content;

  public OpaquePlan(LogicalPlan content) {
    this.content = content;
  }

  public LogicalPlan getContent() {
    return content;
  }

  @Override
  public Seq<Attribute> output() {
    return content.output();
  }

  @Override
  public Seq<LogicalPlan> children() {
    return Seqs.of();
  }

  @Override
  public LogicalPlan withNewChildrenInternal(IndexedSeq<LogicalPlan> children) {
    return this;
  }

  @Override
  public String argString(int maxFieldCount) {
    return content.simpleString(maxFieldCount);
  }

  @Override
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return content;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof OpaquePlan;
  }
}
