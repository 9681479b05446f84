package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.PartitionSplitter;
import io.tablelog.parquet.write.TableWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Writes rows in the order of their arrival, which makes their positions consecutive. */
final class SequentialWriter implements OutputWriter {
  private final TableWriter writer;
  private final PartitionSplitter splitter;

  /** Each partition's rows, in the order of its files. */
  private final Map<Partition, Deque<RowRun>> runs = new HashMap<>();

  /** Consecutive rows of one partition, and the list that receives their segments. */
  private record RowRun(RoaringBitmap origins, List<OutputSegment> segments) {}

  SequentialWriter(TableWriter writer, TableDefinition definition) {
    this.writer = writer;
    this.splitter = new PartitionSplitter(definition);
  }

  @Override
  public void writeBatch(RowBatch batch, int[] origins, List<OutputSegment> segments) {
    splitter.splitBatch(
        batch,
        (partition, unused, indexes, start, end) -> {
          RoaringBitmap runOrigins = getCurrentRun(partition, segments).origins();
          for (int index = start; index < end; index++) {
            runOrigins.add(origins[indexes == null ? index : indexes[index]]);
          }
        });
    writer.writeBatch(batch);
  }

  @Override
  public List<DataFile> finishFiles() {
    List<DataFile> files = writer.finishFiles();
    files.forEach(this::recordSegments);
    return files;
  }

  private void recordSegments(DataFile file) {
    String path = file.getPhysicalPath();
    Deque<RowRun> remaining = requireNonNull(runs.get(file.getPartition()));
    int rowCount = Math.toIntExact(file.getPhysicalRowCount());
    for (int position = 0; position < rowCount; ) {
      RowRun run = remaining.element();
      RoaringBitmap origins = run.origins().limit(rowCount - position);
      run.segments().add(OutputSegment.ofConsecutiveRows(path, origins, position));
      position += origins.getCardinality();
      run.origins().andNot(origins);
      if (run.origins().isEmpty()) {
        remaining.remove();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each sequence of origins has its own list.
  private RowRun getCurrentRun(Partition partition, List<OutputSegment> segments) {
    Deque<RowRun> partitionRuns = runs.computeIfAbsent(partition, unused -> new ArrayDeque<>());
    if (partitionRuns.isEmpty() || partitionRuns.getLast().segments() != segments) {
      partitionRuns.add(new RowRun(new RoaringBitmap(), segments));
    }
    return partitionRuns.getLast();
  }
}
