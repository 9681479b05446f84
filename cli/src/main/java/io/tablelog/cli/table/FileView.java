package io.tablelog.cli.table;

import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A data file as commands show it, with an absolute path and partition values as text. */
record FileView(
    String path, long rowCount, long byteCount, Map<String, @Nullable String> partition) {
  static final List<String> HEADER = List.of("partition", "rows", "size", "path");

  static FileView describeFile(Table table, Schema schema, DataFile file) {
    Partition partition = file.getPartition();
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    for (int fieldId : partition.getFieldIds()) {
      Value value = partition.getValue(partition.indexOf(fieldId));
      Field field = schema.getField(fieldId);
      values.put(field.name(), value == null ? null : value.formatAs(field.type()));
    }
    return new FileView(table.getLocation(file), file.getRowCount(), file.getByteCount(), values);
  }

  List<Object> toCells() {
    String partitionText =
        partition.entrySet().stream()
            .map(
                entry ->
                    entry.getKey() + "=" + (entry.getValue() == null ? "NULL" : entry.getValue()))
            .collect(Collectors.joining(", "));
    return List.of(partitionText, rowCount, Quantities.formatByteCount(byteCount), path);
  }
}
