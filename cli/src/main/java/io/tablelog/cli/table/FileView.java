package io.tablelog.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A data file as commands show it, with absolute paths and partition values as text.
 *
 * @param rowCount excludes the rows that {@code deletionVector} deletes
 */
record FileView(
    String path,
    long rowCount,
    long byteCount,
    Map<String, @Nullable String> partition,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long firstRowId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VectorView deletionVector) {
  /** A vector of several blobs has {@code parts} instead of a location. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record VectorView(
      @Nullable String path,
      @Nullable Long offset,
      @Nullable Long byteCount,
      long deletedRowCount,
      @Nullable List<VectorView> parts) {}

  static final List<String> HEADER = List.of("partition", "rows", "deleted", "size", "path");

  static FileView describeFile(Table table, Schema schema, DataFile file) {
    Map<String, @Nullable String> values = file.getPartition().formatValues(schema);
    OptionalLong firstRowId = file.getAttributes().firstRowId();
    return new FileView(
        table.getPhysicalLocation(file),
        file.getLiveRowCount(),
        file.getByteCount(),
        values,
        firstRowId.isPresent() ? firstRowId.getAsLong() : null,
        file.findDeletionVector().map(vector -> describeVector(table, vector)).orElse(null));
  }

  private static VectorView describeVector(Table table, DeletionVector vector) {
    List<VectorView> parts =
        vector.listParts().stream()
            .map(
                part ->
                    new VectorView(
                        table.getObjectStore().getLocation(part.path()),
                        part.offset(),
                        part.byteCount(),
                        part.cardinality(),
                        null))
            .toList();
    return parts.size() == 1
        ? parts.get(0)
        : new VectorView(null, null, null, vector.cardinality(), parts);
  }

  List<Object> toCells() {
    String partitionText =
        partition.entrySet().stream()
            .map(
                entry ->
                    entry.getKey() + "=" + (entry.getValue() == null ? "NULL" : entry.getValue()))
            .collect(Collectors.joining(", "));
    long deletedRowCount = deletionVector == null ? 0 : deletionVector.deletedRowCount();
    return List.of(
        partitionText, rowCount, deletedRowCount, Quantities.formatByteCount(byteCount), path);
  }
}
