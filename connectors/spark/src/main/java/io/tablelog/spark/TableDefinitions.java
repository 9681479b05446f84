package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.core.schema.TableProperties.COMMENT_PREFIX;

import com.google.common.base.Ascii;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.partition.SparkTransforms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.CharType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.VarcharType;

/** Converts Spark's CREATE and ALTER statements. What a table cannot represent is an error. */
final class TableDefinitions {
  static final String PROVIDER = "tablelog";

  /** Tools such as dbt generate a MERGE only for the providers of other table formats. */
  private static final Set<String> ACCEPTED_PROVIDERS =
      Set.of(PROVIDER, "parquet", "delta", "iceberg", "hudi");

  private TableDefinitions() {}

  static Map<String, String> convertProperties(TableInfo info) {
    Map<String, String> properties = TablePropertyRules.convertProperties(info.properties());
    String provider =
        Objects.requireNonNullElse(properties.remove(TableCatalog.PROP_PROVIDER), PROVIDER);
    checkArgument(
        ACCEPTED_PROVIDERS.contains(Ascii.toLowerCase(provider)),
        "USING %s is not supported in a Tablelog catalog",
        provider);
    return properties;
  }

  static TableDefinition createDefinition(TableInfo info) {
    Map<String, String> properties = convertProperties(info);
    properties.keySet().removeIf(KeyProperties::isKeyProperty);
    checkArgument(
        info.constraints().length == 0,
        "Constraints other than NOT NULL are not supported: %s",
        Arrays.toString(info.constraints()));
    Schema schema = SparkSchemas.fromSparkSchema(info.schema());
    for (Column column : info.columns()) {
      checkArgument(
          column.defaultValue() == null
              && column.generationExpression() == null
              && column.identityColumnSpec() == null,
          "Column %s cannot have a default or generated value",
          column.name());
      if (column.comment() != null) {
        properties.put(COMMENT_PREFIX + schema.getField(column.name()).id(), column.comment());
      }
    }
    List<String> partitionTerms =
        Arrays.stream(info.partitions()).map(SparkTransforms::toTerm).toList();
    return KeyProperties.declareKey(
        TableDefinition.createDefinition(schema, partitionTerms).withProperties(properties),
        info.properties());
  }

  /**
   * Refuses a type that a statement declares, unless the table would keep all of it. The types that
   * CREATE TABLE AS SELECT derives from its query are widened instead.
   */
  static void checkDeclaredType(String column, DataType type) {
    checkArgument(
        !type.existsRecursively(
            part ->
                part instanceof ByteType
                    || part instanceof ShortType
                    || part instanceof VarcharType
                    || part instanceof CharType),
        "Tablelog does not support the type %s of column %s, because it would not enforce the range or length; use INT for TINYINT and SMALLINT, and STRING for CHAR and VARCHAR",
        type.sql(),
        column);
    checkArgument(
        !type.existsRecursively(
            part ->
                part instanceof StructType struct
                    && Arrays.stream(struct.fields())
                        .anyMatch(field -> field.getComment().isDefined())),
        "Only top-level columns can have comments, not the fields of %s",
        column);
  }

  static void checkDeclaredTypes(TableInfo info) {
    for (Column column : info.columns()) {
      checkDeclaredType(column.name(), column.dataType());
    }
  }

  private static Type convertDeclaredType(String[] path, DataType type) {
    checkDeclaredType(String.join(".", path), type);
    return SparkSchemas.fromSparkType(type);
  }

  static Column[] toColumns(TableDefinition definition) {
    return definition.getSchema().getFields().stream()
        .map(
            field ->
                Column.create(
                    field.name(),
                    SparkSchemas.toSparkType(field.type()),
                    field.nullable(),
                    definition.getProperties().get(COMMENT_PREFIX + field.id()),
                    null))
        .toArray(Column[]::new);
  }

  static SchemaChange[] convertChanges(TableDefinition definition, TableChange... changes) {
    List<SchemaChange> result = new ArrayList<>(KeyProperties.convertChanges(definition, changes));
    for (TableChange change : changes) {
      if (KeyProperties.changesKey(change)) {
        continue;
      }
      if (change instanceof TableChange.UpdateColumnComment update) {
        result.add(createComment(definition, result, update.fieldNames(), update.newComment()));
      } else if (change instanceof TableChange.SetProperty set) {
        TablePropertyRules.convertProperties(Map.of(set.property(), set.value()))
            .forEach((key, value) -> result.add(SchemaChange.setProperty(key, value)));
      } else {
        result.add(convertChange(change));
        if (change instanceof TableChange.AddColumn add && add.comment() != null) {
          result.add(createComment(definition, result, add.fieldNames(), add.comment()));
        }
      }
    }
    return result.toArray(SchemaChange[]::new);
  }

  private static SchemaChange createComment(
      TableDefinition definition,
      List<SchemaChange> earlierChanges,
      String[] path,
      String comment) {
    checkArgument(
        path.length == 1,
        "Only top-level columns can have comments, not %s",
        String.join(".", path));
    Schema schema =
        definition.applyChanges(earlierChanges.toArray(SchemaChange[]::new)).getSchema();
    return SchemaChange.setProperty(COMMENT_PREFIX + schema.getField(path[0]).id(), comment);
  }

  private static SchemaChange convertChange(TableChange change) {
    if (change instanceof TableChange.AddColumn add) {
      checkArgument(
          add.isNullable() && add.position() == null && add.defaultValue() == null,
          "New column %s must be nullable, cannot have a default, and is always the last",
          String.join(".", add.fieldNames()));
      return new SchemaChange.AddColumn(
          List.of(add.fieldNames()), convertDeclaredType(add.fieldNames(), add.dataType()));
    } else if (change instanceof TableChange.DeleteColumn delete) {
      return new SchemaChange.DropColumn(List.of(delete.fieldNames()));
    } else if (change instanceof TableChange.RenameColumn rename) {
      return new SchemaChange.RenameColumn(List.of(rename.fieldNames()), rename.newName());
    } else if (change instanceof TableChange.UpdateColumnType update) {
      return new SchemaChange.WidenColumn(
          List.of(update.fieldNames()),
          convertDeclaredType(update.fieldNames(), update.newDataType()));
    } else if (change instanceof TableChange.UpdateColumnNullability update && update.nullable()) {
      return new SchemaChange.MakeNullable(List.of(update.fieldNames()));

    } else if (change instanceof TableChange.RemoveProperty remove) {
      return SchemaChange.removeProperty(TablePropertyRules.convertKey(remove.property()));
    }
    throw new UnsupportedOperationException(
        "Tablelog does not support the table change " + change.getClass().getSimpleName());
  }
}
