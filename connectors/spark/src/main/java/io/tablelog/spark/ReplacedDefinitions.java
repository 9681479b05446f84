package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.core.schema.TableProperties.COMMENT_PREFIX;
import static io.tablelog.spark.TableDefinitions.convertChanges;
import static io.tablelog.spark.TableDefinitions.convertProperties;
import static io.tablelog.spark.TableDefinitions.createDefinition;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.partition.SparkTransforms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Compares the definition of a table with that of a statement that overwrites or replaces it. */
final class ReplacedDefinitions {
  private ReplacedDefinitions() {}

  /**
   * Returns whether rows of {@code replacement} can overwrite a table after the changes of {@link
   * #findRemovals}.
   */
  static boolean hasSameLayout(TableDefinition existing, TableDefinition replacement) {
    StructType existingSchema = SparkSchemas.toSparkSchema(existing.getSchema().getFields());
    StructType newSchema = SparkSchemas.toSparkSchema(replacement.getSchema().getFields());

    return existingSchema.sameType(newSchema)
        && DataType$.MODULE$.equalsIgnoreNameAndCompatibleNullability(existingSchema, newSchema)
        && hasSamePartitioning(existing, replacement)
        && KeyProperties.describeKey(existing).equals(KeyProperties.describeKey(replacement));
  }

  static boolean hasSamePartitioning(TableDefinition existing, TableDefinition replacement) {
    return existing
        .getPartitionSpec()
        .formatTerms(existing.getSchema())
        .equals(replacement.getPartitionSpec().formatTerms(replacement.getSchema()));
  }

  /**
   * Returns a definition that also has those properties of {@code replaced} that {@code info} does
   * not set.
   */
  static TableDefinition createReplacement(TableDefinition replaced, TableInfo info) {
    TableDefinition definition = createDefinition(info);
    return definition.withProperties(
        Maps.filterKeys(
            replaced.getProperties(),
            key ->
                !key.startsWith(COMMENT_PREFIX) && !definition.getProperties().containsKey(key)));
  }

  /**
   * Returns the changes that remove the constraints and comments that {@code info} lacks, and give
   * each name the case that it has there.
   */
  static TableChange[] findRemovals(TableDefinition existing, TableInfo info) {
    List<TableChange> changes = new ArrayList<>();
    StructType schema = SparkSchemas.toSparkSchema(existing.getSchema().getFields());
    addFieldChanges(List.of(), schema, info.schema(), changes);
    // A key column is not null, even if the statement does not say so.
    changes.removeIf(
        change ->
            change instanceof TableChange.UpdateColumnNullability update
                && existing
                    .getKeyFields()
                    .contains(existing.getSchema().getField(update.fieldNames()[0])));
    Set<String> commentKeys = new TreeSet<>();
    if (!info.properties().containsKey(TableCatalog.PROP_COMMENT)) {
      commentKeys.add(TableCatalog.PROP_COMMENT);
    }
    Arrays.stream(info.columns())
        .filter(column -> column.comment() == null)
        .forEach(
            column ->
                commentKeys.add(
                    COMMENT_PREFIX + existing.getSchema().getField(column.name()).id()));
    commentKeys.retainAll(existing.getProperties().keySet());
    commentKeys.forEach(key -> changes.add(TableChange.removeProperty(key)));
    return changes.toArray(TableChange[]::new);
  }

  private static void addFieldChanges(
      List<String> path, DataType existing, DataType replacement, List<TableChange> changes) {
    if (existing instanceof StructType struct) {
      for (int index = 0; index < struct.length(); index++) {
        StructField field = struct.apply(index);
        StructField newField = ((StructType) replacement).apply(index);
        List<String> fieldPath = appendName(path, field.name());
        if (!field.nullable() && newField.nullable()) {
          changes.add(TableChange.updateColumnNullability(fieldPath.toArray(String[]::new), true));
        }
        addFieldChanges(fieldPath, field.dataType(), newField.dataType(), changes);
        if (!field.name().equals(newField.name())) {
          changes.add(TableChange.renameColumn(fieldPath.toArray(String[]::new), newField.name()));
        }
      }
    } else if (existing instanceof ArrayType array) {
      addFieldChanges(
          appendName(path, "element"),
          array.elementType(),
          ((ArrayType) replacement).elementType(),
          changes);
    } else if (existing instanceof MapType map) {
      addFieldChanges(
          appendName(path, "value"), map.valueType(), ((MapType) replacement).valueType(), changes);
    }
  }

  private static List<String> appendName(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }

  /** Returns the changes that give {@code existing} the properties and comments of {@code info}. */
  static TableChange[] findPropertyChanges(TableDefinition existing, TableInfo info) {
    // Spark sets the owner in every statement.
    Stream<TableChange> properties =
        convertProperties(info).entrySet().stream()
            .filter(property -> !property.getKey().equals(TableCatalog.PROP_OWNER))
            .map(property -> TableChange.setProperty(property.getKey(), property.getValue()));
    Stream<TableChange> comments =
        Arrays.stream(info.columns())
            .filter(column -> column.comment() != null)
            .map(
                column ->
                    TableChange.updateColumnComment(
                        new String[] {column.name()}, column.comment()));
    return Stream.concat(properties, comments)
        .filter(change -> !existing.applyChanges(convertChanges(existing, change)).equals(existing))
        .toArray(TableChange[]::new);
  }

  /** Refuses a stream that asks for another partitioning than that of its existing sink. */
  static void checkStreamPartitioning(String name, TableDefinition existing, TableInfo info) {
    List<String> requested =
        Arrays.stream(info.partitions()).map(Transform::describe).map(Ascii::toLowerCase).toList();
    List<String> actual =
        Arrays.stream(SparkTransforms.toTransforms(existing))
            .map(Transform::describe)
            .map(Ascii::toLowerCase)
            .toList();
    checkArgument(
        requested.isEmpty() || requested.equals(actual),
        "The stream is partitioned by %s, but table %s by %s; omit partitionBy and clusterBy",
        requested,
        name,
        actual);
  }
}
