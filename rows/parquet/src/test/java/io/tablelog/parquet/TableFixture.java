package io.tablelog.parquet;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Data files in a memory store that records its range requests. */
final class TableFixture {
  final ObjectStore memory = new MemoryObjectStore(InstantSource.system());
  final List<Integer> requestLengths = Collections.synchronizedList(new ArrayList<>());
  final ObjectStore store =
      Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) -> {
            if (method.getName().equals("getRange")) {
              requestLengths.add((Integer) arguments[2]);
            }
            return method.invoke(memory, arguments);
          });
  TableDefinition definition;
  private int pathCount;

  TableFixture(String schema, String... partitionColumns) {
    definition = TableDefinition.parseText(schema, partitionColumns);
  }

  String allocatePath() {
    return "file" + pathCount++;
  }

  List<Field> getColumns() {
    return definition.getSchema().getFields();
  }

  TableWriter createWriter(WriterOptions options) {
    return new TableWriter(definition, store, this::allocatePath, options);
  }

  TableReader createReader() {
    return new TableReader(definition, store, new FileStores(Map.of()));
  }

  List<DataFile> writeRows(WriterOptions options, List<Object[]> rows) {
    try (TableWriter writer = createWriter(options)) {
      rows.forEach(writer::writeRow);
      return writer.finishFiles();
    }
  }

  DataFile writeFile(List<Object[]> rows) {
    return Iterables.getOnlyElement(writeRows(WriterOptions.DEFAULT, rows));
  }

  /** Returns the live rows as text, which tells -0.0 from 0.0 and compares arrays by content. */
  List<String> readRows(List<DataFile> files, List<Field> columns) {
    List<String> rows = new ArrayList<>();
    createReader()
        .openFiles(files, columns)
        .forEachRemaining(file -> file.readRows((row, position) -> rows.add(formatValue(row))));
    return rows;
  }

  DataFile deleteRows(DataFile file, RoaringBitmap positions) {
    DeletionVectorWriter writer = new DeletionVectorWriter(store, this::allocatePath);
    DeletionVector vector = writer.addVector(file, positions, 1);
    writer.uploadVectors().join();
    return file.withDeletionVector(vector);
  }

  byte[] readObject(String key) {
    return memory.getObject(key).join().orElseThrow().bytes();
  }

  static List<Object[]> createRows(int rowCount, IntFunction<Object[]> createRow) {
    return IntStream.range(0, rowCount).mapToObj(createRow).toList();
  }

  static String formatValue(Object value) {
    if (value instanceof Object[] row) {
      return formatValue(Arrays.asList(row));
    } else if (value instanceof Collection<?> elements) {
      return elements.stream().map(TableFixture::formatValue).toList().toString();
    } else if (value instanceof Map<?, ?> entries) {
      return formatValue(entries.keySet()) + "=" + formatValue(entries.values());
    }
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
  }
}
