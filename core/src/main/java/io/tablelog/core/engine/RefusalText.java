package io.tablelog.core.engine;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.PartitioningCodec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.Objects;
import java.util.stream.Collectors;

/** Completes a refusal's message with what the conflict check cannot know: names and types. */
final class RefusalText {
  private RefusalText() {}

  /** Appends the partitions of the refusal's files, such as "(partitions: tag=sport)". */
  static Refusal appendPartitions(Refusal refusal, TableHeader header) {
    if (refusal.getFiles().isEmpty()
        || PartitioningCodec.decodePartitioning(header.getDefinition()).listFields().isEmpty()) {
      return refusal;
    }
    TableDefinition definition = TableDefinitionCodec.decodeDefinition(header.getDefinition());
    String partitions =
        FileList.fromBytes(refusal.getFiles()).stream()
            .map(DataFile::getPartition)
            .distinct()
            .map(partition -> formatPartition(partition, definition))
            .collect(Collectors.joining(", "));
    return refusal.toBuilder()
        .setMessage(refusal.getMessage() + " (partitions: " + partitions + ")")
        .build();
  }

  private static String formatPartition(Partition partition, TableDefinition definition) {
    if (!definition.getPartitioning().specs().contains(partition.getSpec())
        || partition.equals(Partition.EMPTY)) {
      return partition.toString();
    }
    try {
      return partition.formatValues(definition.getSchema()).entrySet().stream()
          .map(entry -> entry.getKey() + "=" + Objects.requireNonNullElse(entry.getValue(), "NULL"))
          .collect(Collectors.joining("/"));
    } catch (RuntimeException mistyped) {
      // A value of another type, or of another incarnation, must not turn a refusal into an error.
      return partition.toString();
    }
  }
}
