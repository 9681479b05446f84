package io.tablelog.data.input;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads Parquet input that is too small to repay the start of a DuckDB query. */
public final class SmallParquetFiles {
  private static final int MAX_BYTE_COUNT = 4 << 20;
  private static final int MAX_VALUE_COUNT = 500_000;

  private SmallParquetFiles() {}

  /**
   * Returns the rows of a small file that could be imported, and whose columns are scalars with the
   * types that they have in {@code schema}. Any other file needs DuckDB to convert or refuse it.
   */
  public static Optional<Input.Rows> openRows(Path path, Schema schema) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    if (path.toFile().length() > MAX_BYTE_COUNT
        || footer.getRowCount() > MAX_VALUE_COUNT / schema.getFields().size()) {
      return Optional.empty();
    }
    try {
      List<Field> stored =
          footer.getRoot().children().stream().map(ParquetTypes::convertField).toList();
      List<String> names = Lists.transform(stored, Field::name);
      List<Field> columns = new ArrayList<>();
      for (int fieldIndex : new FieldIndex(schema.getFields()).getIndexes(names)) {
        Field column = stored.get(columns.size());
        if (column.type().isNested()
            || !column.type().equals(schema.getFields().get(fieldIndex).type())) {
          return Optional.empty();
        }
        columns.add(new Field(columns.size() + 1, column.name(), column.type(), true));
      }
      FileRules.checkDataFile(footer, FileRanges.ofFile(path));
      TableDefinition layout = TableDefinition.createDefinition(new Schema(columns));
      long rowCount = footer.getRowCount();
      return Optional.of(
          new JavaInput(path.toString(), schema, names, () -> readRows(path, layout, rowCount)));
    } catch (IllegalArgumentException notImportable) {
      return Optional.empty();
    }
  }

  private static Iterator<List<?>> readRows(Path path, TableDefinition layout, long rowCount) {
    byte[] content;
    try {
      content = Files.readAllBytes(path);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
    DataFile file =
        DataFile.builder()
            .setPath("input")
            .setByteCount(content.length)
            .setRowCount(rowCount)
            .setHasFieldIds(false)
            .build();
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    Transfers.awaitResult(memory.putObject(file.getPath(), content));
    DataFileReader reader =
        Transfers.awaitResult(
            new TableReader(layout, memory, new FileStores(Map.of()))
                .openFile(file, layout.getSchema().getFields()));
    return Stream.generate(() -> readBatch(reader))
        .takeWhile(Objects::nonNull)
        .flatMap(batch -> IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow))
        .<List<?>>map(Arrays::asList)
        .iterator();
  }

  private static @Nullable RowBatch readBatch(DataFileReader reader) {
    try {
      return reader.readBatch();
    } catch (DamagedObjectException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
