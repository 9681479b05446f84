package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.RowMaps;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the rows that have given values, from only the files and pages whose bounds allow them. */
public final class KeyLookup {
  private static final int READ_THREAD_COUNT = 32;

  private final TableReader reader;
  private final List<Field> keyFields;
  private final Set<List<Value>> keyValues = new HashSet<>();
  private final List<Field> columns;
  private final Predicate predicate;
  private final Schema schema;

  private KeyLookup(
      TableReader reader,
      List<Field> keyFields,
      Collection<? extends List<?>> keys,
      List<Field> columns) {
    checkArgument(!keyFields.isEmpty(), "A lookup needs the value of at least one column");
    this.reader = reader;
    this.schema = reader.getDefinition().getSchema();
    this.keyFields = keyFields;
    this.columns = columns;
    for (List<?> key : keys) {
      keyValues.add(
          IntStream.range(0, keyFields.size())
              .mapToObj(column -> encodeValue(keyFields.get(column), key.get(column)))
              .toList());
    }
    this.predicate =
        Predicates.and(
            IntStream.range(0, keyFields.size())
                .mapToObj(
                    column ->
                        Predicates.in(
                            keyFields.get(column).name(),
                            keyValues.stream().map(key -> key.get(column)).distinct().toList()))
                .toList());
  }

  private static Value encodeValue(Field field, @Nullable Object object) {
    checkArgument(!field.type().isNested(), "Cannot look up by nested column '%s'", field.name());
    checkArgument(object != null, "The value of key column '%s' is null", field.name());
    return JavaValues.encodeScalar(field, object);
  }

  /** Like {@link KeyedTable#lookUpRows}, for any retained {@code snapshot} of {@code table}. */
  public static List<Map<String, @Nullable Object>> findRows(
      Table table, Snapshot snapshot, FileStores fileStores, Map<String, ?> key) {
    Schema schema = snapshot.getDefinition().getSchema();
    return StorageFailures.readVersion(
        table,
        snapshot.getVersion(),
        () ->
            findRows(
                table,
                snapshot,
                fileStores,
                key.keySet().stream().map(schema::getField).toList(),
                List.of(new ArrayList<>(key.values())),
                schema.getFields()));
  }

  /** Returns {@code columns} of the rows whose {@code keyFields} equal one of {@code keys}. */
  public static List<Map<String, @Nullable Object>> findRows(
      Table table,
      Snapshot snapshot,
      FileStores fileStores,
      List<Field> keyFields,
      Collection<? extends List<?>> keys,
      List<Field> columns) {
    KeyLookup lookup =
        new KeyLookup(
            new TableReader(snapshot.getDefinition(), table.getObjectStore(), fileStores),
            keyFields,
            keys,
            columns);
    List<DataFile> files =
        snapshot.scanFiles(lookup.predicate).stream()
            .filter(file -> file.getLiveRowCount() > 0)
            .toList();
    return Transfers.runOnThreads(files, READ_THREAD_COUNT, lookup::searchFile).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<Map<String, @Nullable Object>> searchFile(DataFile file) {
    OpenedFile opened = Transfers.awaitResult(reader.readFooter(file));
    RoaringBitmap matches = findPositions(opened);
    if (matches.isEmpty()) {
      return List.of();
    }
    CompletableFuture<RoaringBitmap> vector = reader.getVectorReader().readVector(file);
    DataFileReader candidates = reader.openRows(opened, columns, matches);
    RoaringBitmap deleted = Transfers.awaitResult(vector);
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    candidates.readRows(
        (row, position) -> {
          if (!deleted.contains(position)) {
            rows.add(RowMaps.exportRow(columns, Arrays.asList(row)));
          }
        });
    return rows;
  }

  private RoaringBitmap findPositions(OpenedFile opened) {
    RoaringBitmap matches = new RoaringBitmap();
    DataFileReader keys =
        reader.openRows(
            opened,
            keyFields,
            Transfers.awaitResult(reader.selectPositions(opened, predicate.bindToSchema(schema))));
    for (RowBatch batch = keys.readBatch(); batch != null; batch = keys.readBatch()) {
      for (int index = 0; index < batch.getRowCount(); index++) {
        if (matchesRow(batch, index)) {
          matches.add(keys.getPosition(index));
        }
      }
    }
    return matches;
  }

  private boolean matchesRow(RowBatch batch, int rowIndex) {
    List<Value> key = new ArrayList<>(keyFields.size());
    for (int column = 0; column < keyFields.size(); column++) {
      ScalarVector values = (ScalarVector) batch.getColumn(column);
      if (values.isNull(rowIndex)) {
        return false;
      }
      key.add(values.getValue(rowIndex));
    }
    return keyValues.contains(key);
  }
}
