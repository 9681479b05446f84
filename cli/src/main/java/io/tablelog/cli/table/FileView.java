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
  record VectorView(String path, long offset, long byteCount, long deletedRowCount) {}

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
    return new VectorView(
        table.getObjectStore().getLocation(vector.path()),
        vector.offset(),
        vector.byteCount(),
        vector.cardinality());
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
