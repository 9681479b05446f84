package io.tablelog.core.schema;

import io.tablelog.core.format.PropertyProto;
import io.tablelog.core.format.RetiredNameProto;
import io.tablelog.core.format.TableDefinitionProto;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts table definitions to and from their stored form. */
public final class TableDefinitionCodec {
  private TableDefinitionCodec() {}

  public static TableDefinitionProto encodeDefinition(TableDefinition definition) {
    TableDefinitionProto.Builder proto =
        TableDefinitionProto.newBuilder()
            .addAllFields(FieldCodec.encodeFields(definition.getSchema().getFields()))
            .setLastFieldId(definition.getLastFieldId());
    PartitioningCodec.encodePartitioning(definition.getPartitioning(), proto);
    definition
        .getProperties()
        .forEach(
            (key, value) ->
                proto.addProperties(PropertyProto.newBuilder().setKey(key).setValue(value)));
    for (RetiredName retired : definition.getRetiredNames()) {
      proto.addRetiredNames(
          RetiredNameProto.newBuilder()
              .setParentFieldId(retired.parentFieldId())
              .setName(retired.name())
              .setIsPhysical(retired.isPhysical())
              .setFieldId(retired.fieldId()));
    }
    definition.findPrimaryKey().ifPresent(key -> proto.setPrimaryKey(key.toProto()));
    return proto.build();
  }

  /** Decodes a definition, or throws {@link IllegalArgumentException} if it is not valid. */
  public static TableDefinition decodeDefinition(TableDefinitionProto proto) {
    SortedMap<String, String> properties = new TreeMap<>();
    proto.getPropertiesList().forEach(entry -> properties.put(entry.getKey(), entry.getValue()));
    return new TableDefinition(
        new Schema(FieldCodec.decodeFields(proto.getFieldsList())),
        PartitioningCodec.decodePartitioning(proto),
        proto.getLastFieldId(),
        properties,
        proto.getRetiredNamesList().stream()
            .map(
                name ->
                    new RetiredName(
                        name.getParentFieldId(),
                        name.getName(),
                        name.getFieldId(),
                        name.getIsPhysical()))
            .toList(),
        proto.hasPrimaryKey() ? PrimaryKey.fromProto(proto.getPrimaryKey()) : null);
  }
}
