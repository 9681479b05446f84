package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Statistics;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import scala.Enumeration;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/** Replaces a statement whose batch is committed. Spark copies it by its public constructor. */
public final class CommittedStatement extends LogicalPlan implements Command {
  private final Runnable reportDuplicate;

  public CommittedStatement(Runnable reportDuplicate) {
    this.reportDuplicate = reportDuplicate;
  }

  Runnable getAction() {
    return reportDuplicate;
  }

  @Override
  public Seq<Enumeration.Value> nodePatterns() {
    return Seqs.collect(Stream.of(TreePattern.COMMAND()));
  }

  /** Only the constructor of a Scala class calls this initializer of {@link #nodePatterns}. */
  @Override
  public void org$apache$spark$sql$catalyst$plans$logical$Command$_setter_$nodePatterns_$eq(
      Seq<Enumeration.Value> patterns) {}

  @Override
  public Statistics stats() {
    return Command.super.stats();
  }

  @Override
  public Seq<Attribute> output() {
    return Seqs.of();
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
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return reportDuplicate;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof CommittedStatement;
  }
}
