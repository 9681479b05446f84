package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import java.util.List;

/** A hash table, with open addressing, from a row id to the version of the row's last update. */
final class RowVersions {
  /** The result of {@link #findVersion} for an unknown row id. */
  static final long ABSENT = -1;

  private static final long FREE_SLOT = 0;
  private static final long MAX_ROW_COUNT = 1 << 30;

  /** Up to this many counterparts are indexed in full, which saves a pass over the split's rows. */
  private static final long MAX_UNFILTERED_ROW_COUNT = 1 << 18;

  private final long[] rowIds;
  private final long[] versions;

  private interface LineageConsumer {
    void acceptRow(long rowId, long version);
  }

  private RowVersions(long rowCount) {
    checkArgument(
        rowCount <= MAX_ROW_COUNT,
        "Cannot match rowCount=%s rows in one task; the limit is %s",
        rowCount,
        MAX_ROW_COUNT);
    rowIds = new long[(int) (rowCount + rowCount / 2 + 1)];
    versions = new long[rowIds.length];
  }

  /** Indexes at least those counterparts of {@code split} that share an id with one of its rows. */
  static RowVersions loadCounterparts(TableReader reader, ChangeSplit split) {
    long splitRowCount = FileRows.sumRowCounts(split.files());
    long counterpartCount = FileRows.sumRowCounts(split.counterparts());
    boolean indexesAll = counterpartCount <= Math.max(2 * splitRowCount, MAX_UNFILTERED_ROW_COUNT);
    RowVersions index = new RowVersions(indexesAll ? counterpartCount : splitRowCount);
    if (!indexesAll) {
      readLineage(reader, split.files(), (rowId, version) -> index.putVersion(rowId, ABSENT));
    }
    readLineage(
        reader,
        split.counterparts(),
        (rowId, version) -> {
          if (indexesAll || index.versions[index.findSlot(rowId)] != FREE_SLOT) {
            index.putVersion(rowId, version);
          }
        });
    return index;
  }

  long findVersion(long rowId) {
    long version = versions[findSlot(rowId)];
    return version == FREE_SLOT ? ABSENT : version;
  }

  private void putVersion(long rowId, long version) {
    int slot = findSlot(rowId);
    checkState(versions[slot] <= FREE_SLOT, "Two live rows have rowId=%s", rowId);
    rowIds[slot] = rowId;
    versions[slot] = version;
  }

  private int findSlot(long rowId) {
    int slot = (int) ((((rowId * 0x9E3779B97F4A7C15L) >>> 32) * rowIds.length) >>> 32);
    while (versions[slot] != FREE_SLOT && rowIds[slot] != rowId) {
      slot = slot + 1 == rowIds.length ? 0 : slot + 1;
    }
    return slot;
  }

  /** Omits rows without lineage, which a table has until its upgrade to format version 2 ends. */
  private static void readLineage(
      TableReader reader, List<FileRows> files, LineageConsumer consumer) {
    FileRowsReader rows = new FileRowsReader(reader, files, RowLineage.appendColumns(List.of()));
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      LongVector ids = (LongVector) batch.getColumn(0);
      LongVector versions = (LongVector) batch.getColumn(1);
      for (int index = 0; index < batch.getRowCount(); index++) {
        if (!ids.isNull(index) && !versions.isNull(index)) {
          consumer.acceptRow(ids.getLong(index), versions.getLong(index));
        }
      }
    }
  }
}
