package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.core.format.PartitionSpecProto;
import io.tablelog.core.format.TableDefinitionProto;
import java.util.List;

/** Converts a table's partitioning to and from its stored form. Not part of the public API. */
public final class PartitioningCodec {
  private PartitioningCodec() {}

  /** A table that has only had one specification, of identities, needs no format feature. */
  static void encodePartitioning(Partitioning partitioning, TableDefinitionProto.Builder proto) {
    if (!partitioning.hasEvolved() && !partitioning.getCurrentSpec().hasTransforms()) {
      partitioning
          .getCurrentSpec()
          .fields()
          .forEach(field -> proto.addPartitionFieldIds(field.sourceId()));
      return;
    }
    proto.setCurrentPartitionSpecId(partitioning.currentSpecId());
    partitioning.specs().forEach(spec -> proto.addPartitionSpecs(encodeSpec(spec)));
  }

  /** Decodes the partitioning of {@code proto} without its schema. */
  public static Partitioning decodePartitioning(TableDefinitionProto proto) {
    List<PartitionSpec> specs =
        Lists.transform(proto.getPartitionSpecsList(), PartitioningCodec::decodeSpec);
    checkArgument(
        specs.isEmpty() || proto.getPartitionFieldIdsCount() == 0,
        "A definition cannot have both partition_specs and partition_field_ids");
    return new Partitioning(
        specs.isEmpty()
            ? List.of(
                new PartitionSpec(
                    Lists.transform(proto.getPartitionFieldIdsList(), PartitionField::ofIdentity)))
            : specs,
        proto.getCurrentPartitionSpecId());
  }

  public static PartitionSpecProto encodeSpec(PartitionSpec spec) {
    return PartitionSpecProto.newBuilder()
        .addAllFieldTags(Lists.transform(spec.fields(), PartitionField::toTag))
        .build();
  }

  public static PartitionSpec decodeSpec(PartitionSpecProto proto) {
    return new PartitionSpec(Lists.transform(proto.getFieldTagsList(), PartitionField::fromTag));
  }
}
