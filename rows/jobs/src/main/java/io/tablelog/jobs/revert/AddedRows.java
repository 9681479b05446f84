package io.tablelog.jobs.revert;

import io.tablelog.client.Change;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.feed.ChangeCursor;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Follows the rows that a commit inserted or updated through later commits. The log gives the files
 * that may hold them, and a row there is unchanged if it has the same id and update version.
 */
final class AddedRows {
  private static final List<Field> LINEAGE = RowLineage.appendColumns(List.of());

  private final TableReader reader;
  private final Map<Long, Roaring64NavigableMap> idsByUpdateVersion = new HashMap<>();
  private final Map<String, DataFile> candidatesByPath = new LinkedHashMap<>();
  private Map<DataFile, RoaringBitmap> positionsByFile = Map.of();
  private long rowCount;

  /** Reads the lineage of {@code splits}, which are the inserts and postimages of one commit. */
  AddedRows(TableReader reader, List<ChangeSplit> splits) {
    this.reader = reader;
    splits.stream()
        .flatMap(split -> split.files().stream())
        .forEach(rows -> candidatesByPath.put(rows.file().getPhysicalPath(), rows.file()));
    for (ChangeCursor rows =
            new ChangeCursor(reader, FeedColumns.withPreimages(LINEAGE), splits.iterator());
        rows.advanceRow();
        rowCount++) {
      idsByUpdateVersion
          .computeIfAbsent(
              getUpdateVersion(rows.getBatch(), rows.getRowIndex()),
              unused -> new Roaring64NavigableMap())
          .addLong(getRowId(rows.getBatch(), rows.getRowIndex()));
    }
  }

  long getRowCount() {
    return rowCount;
  }

  boolean hasUpdateVersion(long version) {
    return idsByUpdateVersion.containsKey(version);
  }

  /** Applies the next commit, which is not a restore. Does no I/O. */
  void applyCommit(Change commit) {
    Set<String> removedPaths = listPaths(commit.removedFiles());
    Set<String> addedPaths = listPaths(commit.addedFiles());
    Set<Partition> sourcePartitions = new HashSet<>();
    for (DataFile file : commit.removedFiles()) {
      if (!addedPaths.contains(file.getPhysicalPath())
          && candidatesByPath.remove(file.getPhysicalPath()) != null) {
        sourcePartitions.add(file.getPartition());
      }
    }
    var sourceSpecs = sourcePartitions.stream().map(Partition::getSpec).distinct().toList();
    // A revert of a later commit writes back the rows that it had changed.
    boolean isRevert = commit.entry().batch().writerId().equals(RevertJob.WRITER_ID);
    for (DataFile file : commit.addedFiles()) {
      Partition partition = file.getPartition();
      boolean mayHoldRows =
          removedPaths.contains(file.getPhysicalPath())
              ? candidatesByPath.containsKey(file.getPhysicalPath())
              : isRevert
                  || sourcePartitions.contains(partition)
                  || sourceSpecs.stream().anyMatch(spec -> !spec.equals(partition.getSpec()));
      if (mayHoldRows) {
        candidatesByPath.put(file.getPhysicalPath(), file);
      }
    }
  }

  /**
   * Returns the live positions of the unchanged rows, in the files of the last applied commit. It
   * reads only the files that are new since the previous call, and the vectors that have changed.
   */
  Map<DataFile, RoaringBitmap> findPositions() {
    Map<DataFile, RoaringBitmap> found = updateKnownPositions();
    List<DataFile> unread =
        candidatesByPath.values().stream().filter(file -> !found.containsKey(file)).toList();
    reader
        .openFiles(unread, LINEAGE)
        .forEachRemaining(
            file -> {
              RoaringBitmap positions = selectRows(file);
              if (positions.isEmpty()) {
                candidatesByPath.remove(file.getFile().getPhysicalPath());
              } else {
                found.put(file.getFile(), positions);
              }
            });
    positionsByFile = found;
    return found;
  }

  /** Without a restore, a file's vector only grows, so its rows need not be read again. */
  private Map<DataFile, RoaringBitmap> updateKnownPositions() {
    Map<DataFile, RoaringBitmap> known = new LinkedHashMap<>();
    List<DataFile> changedFiles = new ArrayList<>();
    positionsByFile.forEach(
        (file, positions) -> {
          DataFile current = candidatesByPath.get(file.getPhysicalPath());
          if (current != null
              && current.getAttributes().firstRowId().equals(file.getAttributes().firstRowId())) {
            known.put(current, positions);
            if (!current.equals(file)) {
              changedFiles.add(current);
            }
          }
        });
    Iterator<RoaringBitmap> vectors =
        Transfers.awaitResult(reader.getVectorReader().readVectors(changedFiles)).iterator();
    for (DataFile file : changedFiles) {
      known.merge(
          file, vectors.next(), (positions, deleted) -> RoaringBitmap.andNot(positions, deleted));
    }
    return known;
  }

  private RoaringBitmap selectRows(DataFileReader file) {
    RoaringBitmap positions = new RoaringBitmap();
    for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
      for (int index = 0; index < batch.getRowCount(); index++) {
        Roaring64NavigableMap ids = idsByUpdateVersion.get(getUpdateVersion(batch, index));
        if (ids != null && ids.contains(getRowId(batch, index))) {
          positions.add(file.getPosition(index));
        }
      }
    }
    return positions;
  }

  private static long getRowId(RowBatch batch, int rowIndex) {
    return ((LongVector) batch.getColumn(0)).getLong(rowIndex);
  }

  private static long getUpdateVersion(RowBatch batch, int rowIndex) {
    return ((LongVector) batch.getColumn(1)).getLong(rowIndex);
  }

  private static Set<String> listPaths(List<DataFile> files) {
    return files.stream().map(DataFile::getPhysicalPath).collect(Collectors.toSet());
  }
}
