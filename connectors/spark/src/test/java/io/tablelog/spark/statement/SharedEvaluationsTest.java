package io.tablelog.spark.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.spark.convert.Seqs;
import org.apache.spark.api.python.PythonEvalType;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.PythonUDF;
import org.apache.spark.sql.catalyst.expressions.Rand;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

class SharedEvaluationsTest {
  /** Spark refuses a Python function in a lambda function. */
  @Test
  void keepsAPythonFunctionOutsideTheLambdaFunction() {
    Expression random = new Rand();
    Expression python =
        new PythonUDF(
            "f",
            null,
            DataTypes.DoubleType,
            Seqs.of(),
            PythonEvalType.SQL_BATCHED_UDF(),
            true,
            NamedExpression.newExprId());
    Expression shared =
        SharedEvaluations.shareValue(
            new And(new IsNotNull(random), new LessThan(random, python)), random);
    assertThat(shared.exists(PythonUDF.class::isInstance)).isTrue();
    assertThat(
            shared.find(LambdaFunction.class::isInstance).get().exists(PythonUDF.class::isInstance))
        .isFalse();
  }
}
