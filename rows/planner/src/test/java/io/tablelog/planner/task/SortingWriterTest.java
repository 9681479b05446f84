package io.tablelog.planner.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class SortingWriterTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("rank int, part int, sequence int, origin int", "part");
  private static final List<Field> COLUMNS = DEFINITION.getSchema().getFields();
  private static final int ORIGIN_COUNT = 3000;

  private final ObjectStore store = new MemoryObjectStore(Clock.systemUTC());

  @ParameterizedTest
  @ValueSource(longs = {50_000, 1 << 20})
  void findsEachOriginsRowInSortedFiles(long bufferByteCount) {
    List<List<OutputSegment>> sequences = List.of(new ArrayList<>(), new ArrayList<>());
    Map<String, List<Object[]>> rowsByPath = new HashMap<>();
    for (DataFile file : writeSequences(sequences, bufferByteCount)) {
      List<Object[]> rows = new ArrayList<>();
      new TableReader(DEFINITION, store, new FileStores(Map.of()))
          .openFile(file, COLUMNS)
          .join()
          .readRows((row, position) -> rows.add(row));
      assertThat(rows).map(row -> (Integer) row[0]).isSorted();
      rowsByPath.put(file.getPhysicalPath(), rows);
    }

    for (int sequence : List.of(0, 1)) {
      List<Integer> foundOrigins = new ArrayList<>();
      OutputSegment.findOutputs(
          sequences.get(sequence),
          RoaringBitmap.bitmapOfRange(0, ORIGIN_COUNT),
          (origin, path, position) -> {
            assertThat(rowsByPath.get(path).get(position)).endsWith(sequence, origin);
            foundOrigins.add(origin);
          });
      assertThat(foundOrigins).hasSize(ORIGIN_COUNT).doesNotHaveDuplicates();
    }
  }

  private List<DataFile> writeSequences(List<List<OutputSegment>> sequences, long bufferByteCount) {
    Random random = new Random(1);
    try (TableWriter writer =
        new TableWriter(
            DEFINITION,
            store,
            () -> "data/1/1/" + UUID.randomUUID() + ".parquet",
            WriterOptions.DEFAULT.withMaxRowCount(700))) {
      SortingWriter output =
          new SortingWriter(writer, DEFINITION, COLUMNS.subList(0, 1), bufferByteCount);
      RowBatch batch = new RowBatch(COLUMNS);
      for (int sequence = 0; sequence < sequences.size(); sequence++) {
        for (int origin = 0; origin < ORIGIN_COUNT; origin++) {
          batch.appendRow(new Object[] {random.nextInt(500), random.nextInt(3), sequence, origin});
          output.writeBatch(batch, new int[] {origin}, sequences.get(sequence));
          batch.clearRows();
        }
      }
      return output.finishFiles();
    }
  }
}
