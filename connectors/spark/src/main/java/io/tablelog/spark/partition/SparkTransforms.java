package io.tablelog.spark.partition;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.TableDefinition;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.ClusterByTransform;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.IdentityTransform;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.Transform;

/** Converts between partition fields and Spark's transforms, which have the names of Iceberg's. */
public final class SparkTransforms {
  private SparkTransforms() {}

  /** Returns the current specification of {@code definition}. */
  public static Transform[] toTransforms(TableDefinition definition) {
    return definition.getPartitionSpec().fields().stream()
        .map(field -> toTransform(field, definition.getSchema().getField(field.sourceId()).name()))
        .toArray(Transform[]::new);
  }

  public static Transform toTransform(PartitionField field, String columnName) {
    NamedReference column = FieldReference.column(columnName);
    String functionName = field.transform().getFunctionName();
    if (field.isIdentity()) {
      return new IdentityTransform(column);
    } else if (field.transform().isBucket()) {
      return Expressions.bucket(field.parameter(), column.describe());
    } else if (field.transform().isTruncation()) {
      return Expressions.apply(functionName, Expressions.literal(field.parameter()), column);
    }
    return switch (functionName) {
      case "year" -> Expressions.years(column.describe());
      case "month" -> Expressions.months(column.describe());
      case "day" -> Expressions.days(column.describe());
      default -> Expressions.hours(column.describe());
    };
  }

  /** Returns the term that {@link io.tablelog.core.schema.PartitionSpec#parseTerms} accepts. */
  public static String toTerm(Transform transform) {
    checkArgument(
        !(transform instanceof ClusterByTransform)
            && transform.references().length == 1
            && transform.references()[0].fieldNames().length == 1,
        "Cannot partition by %s; only top-level columns are supported, each alone or in one of the transforms years, months, days, hours, bucket and truncate",
        transform.describe());
    String columnName = transform.references()[0].fieldNames()[0];
    if (transform.name().equals("identity")) {
      return columnName;
    }
    // As in Iceberg, a width may precede or follow the column.
    return Stream.concat(
            Arrays.stream(transform.arguments())
                .filter(argument -> !(argument instanceof NamedReference))
                .map(Expression::describe),
            Stream.of("`" + columnName.replace("`", "``") + "`"))
        .collect(Collectors.joining(", ", transform.name() + "(", ")"));
  }
}
