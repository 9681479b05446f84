package io.tablelog.spark.write;

import com.google.common.collect.MoreCollectors;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.TableVersion;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.catalyst.analysis.TableOutputResolver;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.RaiseError;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.types.DataTypes;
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
    return resolveColumns(
        target.table().getName(),
        SparkSchemas.toSparkSchema(target.getSchema().getFields()),
        input,
        allowsAbsent);
  }

  private static LogicalPlan resolveColumns(
      String tableName, StructType expected, LogicalPlan input, boolean allowsAbsent) {
    // The last parameter is a boolean in Spark 4.1 and an enumeration in 4.2.
    Method method =
        Arrays.stream(TableOutputResolver.class.getMethods())
            .filter(candidate -> candidate.getName().equals("resolveOutputColumns"))
            .collect(MoreCollectors.onlyElement());
    var fillModes = TableOutputResolver.DefaultValueFillMode$.MODULE$;
    Object fillMode = allowsAbsent ? fillModes.FILL() : fillModes.NONE();
    try {
      return (LogicalPlan)
          method.invoke(
              null,
              tableName,
              createAttributes(expected),
              AbsentMembers.fillMembers(input, expected),
              true,
              SQLConf.get(),
              method.getParameterTypes()[5] == boolean.class ? allowsAbsent : fillMode);
    } catch (InvocationTargetException e) {
      throw ExceptionUtils.asRuntimeException(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot call " + method, e);
    }
  }

  /**
   * Returns one expression over the input rows for each table column, or none if the rows need no
   * conversion. Spark does not convert the rows of a stream, or of saveAsTable in overwrite mode.
   */
  static List<Expression> createConversion(TableVersion target, StructType input) {
    if (DataType$.MODULE$.equalsIgnoreCompatibleNullability(
        input, SparkSchemas.toSparkSchema(target.getSchema().getFields()))) {
      return List.of();
    }
    Seq<Attribute> attributes = createAttributes(input);
    return bindColumns(resolveColumns(target, createRelation(attributes), true), attributes);
  }

  /**
   * Returns one expression over a row of {@code input} for each of {@code expected}, which the
   * {@code selected} input columns must match.
   */
  static List<Expression> convertColumns(
      String tableName, StructType expected, StructType selected, StructType input) {
    Seq<Attribute> attributes = createAttributes(input);
    List<String> selectedNames = List.of(selected.fieldNames());
    Seq<NamedExpression> columns =
        Seqs.collect(
            Seqs.stream(attributes)
                .filter(column -> selectedNames.contains(column.name()))
                .map(NamedExpression.class::cast));
    return bindColumns(
        resolveColumns(
            tableName, expected, new Project(columns, createRelation(attributes)), false),
        attributes);
  }

  private static LogicalPlan createRelation(Seq<Attribute> attributes) {
    return new LocalRelation(attributes, Seqs.of(), false, scala.Option.empty());
  }

  private static List<Expression> bindColumns(LogicalPlan resolved, Seq<Attribute> attributes) {
    if (!(ReplaceExpressions.apply(resolved) instanceof Project project)) {
      return List.of();
    }
    return Seqs.stream(project.projectList())
        .map(
            column ->
                BindReferences.bindReference(
                    Expressions.inlineAliases((Expression) column, project.child()),
                    package$.MODULE$.AttributeSeq(attributes),
                    false))
        .toList();
  }

  /**
   * Returns {@code conversion}, extended so that it fails on a row outside {@code replaceWhere}.
   */
  static List<Expression> addCheck(
      List<Expression> conversion, Optional<RowCondition> replaceWhere) {
    if (replaceWhere.isEmpty()) {
      return conversion;
    }
    RowCondition condition = replaceWhere.get();
    List<Expression> columns =
        new ArrayList<>(conversion.isEmpty() ? createReferences(condition.schema()) : conversion);
    String message =
        "A written row does not match replaceWhere or the overwrite condition: "
            + condition.expression().sql();
    Expression error =
        new Cast(
            new RaiseError(Literal.create(message, DataTypes.StringType)),
            columns.get(0).dataType(),
            scala.Option.empty());
    columns.set(0, new If(condition.applyToColumns(columns), columns.get(0), error));
    return columns;
  }

  /** Returns a reference to each column of a row that starts with the table's columns. */
  static List<Expression> createReferences(Schema schema) {
    List<Field> fields = schema.getFields();
    return IntStream.range(0, fields.size())
        .<Expression>mapToObj(
            index ->
                new BoundReference(index, SparkSchemas.toSparkType(fields.get(index).type()), true))
        .toList();
  }

  private static Seq<Attribute> createAttributes(StructType schema) {
    return CollectionConverters.asScala(
            Arrays.stream(schema.fields()).<Attribute>map(DataTypeUtils::toAttribute).toList())
        .toSeq();
  }
}
