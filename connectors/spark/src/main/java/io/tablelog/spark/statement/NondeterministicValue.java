package io.tablelog.spark.statement;

import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.types.DataType;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * Marks an assigned value, such as uuid(), as deterministic, because Spark's analyzer refuses any
 * other in a command. Spark copies it by its public constructor.
 */
public final class NondeterministicValue extends Expression {
  private static final long serialVersionUID = 1;

  private final Expression value;

  public NondeterministicValue(Expression value) {
    this.value = value;
  }

  static Expression unwrapValue(Expression expression) {
    return Expressions.transformNodes(
        expression, node -> node instanceof NondeterministicValue wrapper ? wrapper.value : node);
  }

  @Override
  public boolean deterministic() {
    return true;
  }

  @Override
  public Seq<Expression> children() {
    return Seqs.collect(Stream.of(value));
  }

  @Override
  public boolean nullable() {
    return value.nullable();
  }

  @Override
  public Object eval(InternalRow input) {
    return value.eval(input);
  }

  @Override
  public DataType dataType() {
    return value.dataType();
  }

  @Override
  public ExprCode doGenCode(CodegenContext context, ExprCode result) {
    return value.genCode(context);
  }

  @Override
  public Expression withNewChildrenInternal(IndexedSeq<Expression> children) {
    return new NondeterministicValue(children.head());
  }

  @Override
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return value;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof NondeterministicValue;
  }
}
