package io.tablelog.spark.write;

import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.TableOutputResolver;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Applies the rules of a batch insert by name to other input: its order, types and nullability. */
public final class InputColumns {
  private InputColumns() {}

  /**
   * Returns {@code input} with the table's columns. Absent ones are null if {@code allowsAbsent}.
   */
  public static LogicalPlan resolveColumns(
      TableVersion target, LogicalPlan input, boolean allowsAbsent) {
    StructType expected = SparkSchemas.toSparkSchema(target.getSchema().getFields());
    return TableOutputResolver.resolveOutputColumns(
        target.table().getName(),
        createAttributes(expected),
        input,
        true,
        SQLConf.get(),
        allowsAbsent);
  }

  /**
   * Returns one expression over a stream's rows for each table column, or none if the rows need no
   * conversion. Spark passes them to the sink unchecked.
   */
  static List<Expression> createConversion(TableVersion target, StructType input) {
    if (input.asNullable().equals(SparkSchemas.toSparkSchema(target.getSchema().getFields()))) {
      return List.of();
    }
    Seq<Attribute> attributes = createAttributes(input);
    if (!(ReplaceExpressions.apply(
            resolveColumns(
                target,
                new LocalRelation(
                    attributes,
                    CollectionConverters.asScala(List.<InternalRow>of()).toSeq(),
                    false,
                    scala.Option.empty()),
                true))
        instanceof Project project)) {
      return List.of();
    }
    return CollectionConverters.asJava(project.projectList()).stream()
        .map(
            column ->
                BindReferences.bindReference(
                    (Expression) column, package$.MODULE$.AttributeSeq(attributes), false))
        .toList();
  }

  private static Seq<Attribute> createAttributes(StructType schema) {
    return CollectionConverters.asScala(
            Arrays.stream(schema.fields()).<Attribute>map(DataTypeUtils::toAttribute).toList())
        .toSeq();
  }
}
