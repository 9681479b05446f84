package io.tablelog.spark;

import static io.tablelog.core.schema.TableProperties.COMMENT_PREFIX;

import com.google.common.collect.Maps;
import io.tablelog.client.TableCreation;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.partition.SparkTransforms;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.connector.catalog.TableChange;

/**
 * Gives a column of an empty table any type, as a declarative pipeline requests after it has
 * truncated the table. An alteration can only widen a type, so this is a replacement.
 */
final class EmptyTableTypes {
  private EmptyTableTypes() {}

  /** Returns the definition after {@code changes}, if they need and allow a replacement. */
  static Optional<TableDefinition> planReplacement(TableVersion head, TableChange... changes) {
    if (head.snapshot().getFileCount() > 0) {
      return Optional.empty();
    }
    TableDefinition current = head.getDefinition();
    Map<String, Type> typesByColumn = new HashMap<>();
    List<TableChange> otherChanges = new ArrayList<>();
    for (TableChange change : changes) {
      if (change instanceof TableChange.UpdateColumnType update
          && needsReplacement(current, update)) {
        String column = current.getSchema().getField(update.fieldNames()[0]).name();
        TableDefinitions.checkDeclaredType(column, update.newDataType());
        typesByColumn.put(column, SparkSchemas.fromSparkType(update.newDataType()));
      } else {
        otherChanges.add(change);
      }
    }
    if (typesByColumn.isEmpty()) {
      return Optional.empty();
    }
    TableDefinition altered =
        current.applyChanges(
            TableDefinitions.convertChanges(current, otherChanges.toArray(TableChange[]::new)));
    return Optional.of(replaceTypes(altered, typesByColumn));
  }

  /** Numbers the fields again, and with them the comments. */
  private static TableDefinition replaceTypes(
      TableDefinition definition, Map<String, Type> typesByColumn) {
    List<Field> columns = definition.getSchema().getFields();
    Schema schema =
        Schema.createWithNewIds(
            columns.stream()
                .map(
                    column ->
                        column.withType(typesByColumn.getOrDefault(column.name(), column.type())))
                .toList());
    Map<String, String> properties =
        new HashMap<>(
            Maps.filterKeys(definition.getProperties(), key -> !key.startsWith(COMMENT_PREFIX)));
    for (Field column : columns) {
      String comment = definition.getProperties().get(COMMENT_PREFIX + column.id());
      if (comment != null) {
        properties.put(COMMENT_PREFIX + schema.getField(column.name()).id(), comment);
      }
    }
    List<String> partitionTerms =
        Arrays.stream(SparkTransforms.toTransforms(definition))
            .map(SparkTransforms::toTerm)
            .toList();
    return KeyProperties.declareKey(
        TableDefinition.createDefinition(schema, partitionTerms).withProperties(properties),
        KeyProperties.describeKey(definition));
  }

  private static boolean needsReplacement(
      TableDefinition definition, TableChange.UpdateColumnType update) {
    if (update.fieldNames().length > 1) {
      return false;
    }
    Type stored = definition.getSchema().getField(update.fieldNames()[0]).type();
    Type requested = SparkSchemas.fromSparkType(update.newDataType());
    return !stored.equals(requested) && !stored.canWidenTo(requested);
  }

  /** Fails if another writer has added rows or changed the definition since {@code head}. */
  static void replaceTable(TableVersion head, TableDefinition definition) {
    try (TableCreation replacement =
        head.table().getCatalog().beginReplace(head.table().getName(), definition)) {
      replacement.setOperation("alter");
      replacement.recordRead(head.snapshot(), Predicates.alwaysTrue());
      replacement.setDefinitionCheck(
          current ->
              current.equals(head.getDefinition())
                  ? Optional.empty()
                  : Optional.of("The definition changed during the alteration; run it again"));
      replacement.commitWithoutBatchId();
    }
  }
}
