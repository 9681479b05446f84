package io.tablelog.flink.source;

import com.google.common.collect.ImmutableList;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.flink.row.RowDigest;
import io.tablelog.jobs.feed.ChangeCursor;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.parquet.read.TableReader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.flink.types.RowKind;

/**
 * Emits the row changes of a range of commits, a whole commit at a time. A commit's old rows
 * precede its new ones, so a checkpoint within it would publish each update as a delete.
 */
final class CommitCursor implements SplitCursor {
  private final TableSplit split;
  private final ChangeCursor rows;

  /** The keys of the new rows of commits that also have old rows. */
  private final ChangeCursor keys;

  /** The key's indexes among the columns; empty unless the job reads all of a key. */
  private final int[] keyIndexes;

  private boolean isStarted;
  private boolean hasRow;
  private boolean hasKey;
  private long emittedVersion;
  private long requiredVersion;
  private volatile long timestampMs;

  /** Plans the commits, or throws {@link io.tablelog.client.VersionUnavailableException}. */
  CommitCursor(
      TableSplit split,
      Table table,
      TableReader reader,
      List<Field> columns,
      List<Field> keyFields) {
    this.split = split;
    this.emittedVersion = split.afterVersion();
    this.requiredVersion = split.throughVersion();
    this.keyIndexes = findKeyIndexes(keyFields, columns);
    List<ChangeSplit> parts =
        ImmutableList.copyOf(
            ChangeFeed.planSplits(table, split.afterVersion(), split.throughVersion()));
    this.rows = new ChangeCursor(reader, FeedColumns.withPreimages(columns), parts.iterator());
    this.keys =
        new ChangeCursor(
            reader,
            FeedColumns.withPreimages(Arrays.stream(keyIndexes).mapToObj(columns::get).toList()),
            parts.stream()
                .filter(
                    part ->
                        keyIndexes.length > 0 && !part.isBefore() && !part.counterparts().isEmpty())
                .iterator());
  }

  private static int[] findKeyIndexes(List<Field> keyFields, List<Field> columns) {
    List<Integer> columnIds = columns.stream().map(Field::id).toList();
    int[] indexes = keyFields.stream().map(Field::id).mapToInt(columnIds::indexOf).toArray();
    return Arrays.stream(indexes).allMatch(index -> index >= 0) ? indexes : new int[0];
  }

  @Override
  public boolean emitRows(RowConsumer output) {
    if (!isStarted) {
      isStarted = true;
      hasRow = advanceRow(rows);
      hasKey = advanceRow(keys);
    }
    if (!hasRow) {
      return false;
    }
    long version = rows.getSplit().version();
    timestampMs = rows.getSplit().timestamp().toEpochMilli();
    long[] updatedKeys = collectUpdatedKeys(version);
    for (; hasRow && rows.getSplit().version() == version; hasRow = advanceRow(rows)) {
      output.acceptRow(chooseKind(updatedKeys), rows.getBatch(), rows.getRowIndex());
    }
    emittedVersion = version;
    return true;
  }

  private boolean advanceRow(ChangeCursor cursor) {
    try {
      return cursor.advanceRow();
    } catch (RuntimeException e) {
      ChangeSplit part = cursor.getSplit();
      requiredVersion =
          part.version() - (part.isBefore() || !part.counterparts().isEmpty() ? 1 : 0);
      throw e;
    }
  }

  /** Returns the sorted hashes of the keys of the postimages of {@code version}. */
  private long[] collectUpdatedKeys(long version) {
    LongStream.Builder hashes = LongStream.builder();
    int[] allIndexes = IntStream.range(0, keyIndexes.length).toArray();
    for (; hasKey && keys.getSplit().version() == version; hasKey = advanceRow(keys)) {
      if (keys.getChangeType() == ChangeType.UPDATE_POSTIMAGE) {
        hashes.add(RowDigest.hashColumns(keys.getBatch(), keys.getRowIndex(), allIndexes));
      }
    }
    return hashes.build().sorted().toArray();
  }

  private RowKind chooseKind(long[] updatedKeys) {
    return switch (rows.getChangeType()) {
      case INSERT -> RowKind.INSERT;
      case DELETE -> RowKind.DELETE;
      case UPDATE_POSTIMAGE -> RowKind.UPDATE_AFTER;
      // Flink SQL discards before-images on their way to some sinks with the same key.
      case UPDATE_PREIMAGE -> isKeyVacated(updatedKeys) ? RowKind.DELETE : RowKind.UPDATE_BEFORE;
    };
  }

  private boolean isKeyVacated(long[] updatedKeys) {
    long hash = RowDigest.hashColumns(rows.getBatch(), rows.getRowIndex(), keyIndexes);
    return keyIndexes.length > 0 && Arrays.binarySearch(updatedKeys, hash) < 0;
  }

  @Override
  public TableSplit getRemainder() {
    return TableSplit.ofCommits(split.number(), emittedVersion, split.throughVersion());
  }

  @Override
  public long getRequiredVersion() {
    return requiredVersion;
  }

  @Override
  public long getTimestampMs() {
    return timestampMs;
  }
}
