package io.tablelog.iceberg.metadata;

import static io.tablelog.core.schema.Schema.ROOT_ID;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Partitioning;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.util.JsonUtil;

/** Converts a table's partition specifications, each of which keeps its id. */
final class IcebergSpecs {
  /** Iceberg's convention. A field has the same id in every specification. */
  private static final int FIRST_FIELD_ID = 1000;

  private IcebergSpecs() {}

  static List<PartitionSpec> convertSpecs(TableDefinition definition, Schema schema) {
    Partitioning partitioning = definition.getPartitioning();
    Map<PartitionField, ObjectNode> fields = new HashMap<>();
    Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    schema.columns().forEach(column -> usedNames.add(column.name()));
    for (PartitionField field : partitioning.listFields()) {
      String columnName = schema.findField(field.sourceId()).name();
      String functionName = field.transform().getFunctionName();
      fields.put(
          field,
          JsonUtil.mapper()
              .createObjectNode()
              .put(
                  "name",
                  field.isIdentity()
                      ? columnName
                      : chooseName(definition, field, columnName, usedNames))
              .put(
                  "transform",
                  field.transform().hasParameter()
                      ? functionName + "[" + field.parameter() + "]"
                      : functionName)
              .put("source-id", field.sourceId())
              .put("field-id", FIRST_FIELD_ID + fields.size()));
    }
    // Iceberg's public builder cannot set field ids.
    List<PartitionSpec> specs = new ArrayList<>();
    for (var spec : partitioning.specs()) {
      ObjectNode json = JsonUtil.mapper().createObjectNode().put("spec-id", specs.size());
      json.putArray("fields").addAll(spec.fields().stream().map(fields::get).toList());
      specs.add(PartitionSpecParser.fromJson(schema, json));
    }
    return List.copyOf(specs);
  }

  /**
   * Returns a name such as {@code seen_day} or {@code id_bucket_16} that no column has ever had,
   * because readers bind a specification to the schema of any snapshot.
   */
  private static String chooseName(
      TableDefinition definition, PartitionField field, String columnName, Set<String> usedNames) {
    StringBuilder name =
        new StringBuilder(columnName)
            .append('_')
            .append(
                field.transform().isTruncation() ? "trunc" : field.transform().getFunctionName());
    if (field.transform().hasParameter()) {
      name.append('_').append(field.parameter());
    }
    while (definition.findImportedFieldId(ROOT_ID, name.toString()).isPresent()
        || !usedNames.add(name.toString())) {
      name.append('_');
    }
    return name.toString();
  }
}
