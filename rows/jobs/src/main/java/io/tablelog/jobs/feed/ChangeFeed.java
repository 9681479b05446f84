package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import io.tablelog.client.Change;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Plans the row-level change feed from the log alone. Every interface reads it through here. */
public final class ChangeFeed {
  public static final String CHANGE_TYPE_COLUMN = "_change_type";
  public static final String COMMIT_VERSION_COLUMN = "_commit_version";
  public static final String COMMIT_TIMESTAMP_COLUMN = "_commit_timestamp";

  /** The columns that follow the table's own, in order. */
  public static final List<String> ADDED_COLUMNS =
      List.of(CHANGE_TYPE_COLUMN, COMMIT_VERSION_COLUMN, COMMIT_TIMESTAMP_COLUMN);

  /** The {@link #estimateCost} at which a split ends. */
  public static final long TARGET_SPLIT_COST = 64 << 20;

  /** The cost of opening a file, and of decoding a row, as a number of bytes to read. */
  private static final long FILE_COST = 256 << 10;

  private static final long ROW_COST = 32;

  /** Each split reads the lineage of all counterparts, so this limit keeps the total linear. */
  private static final int MAX_MATCHING_SPLIT_COUNT = 64;

  private ChangeFeed() {}

  /**
   * Returns the splits of the commits in ({@code afterVersion}, {@code throughVersion}], lazily and
   * in version order. Within a commit, those with {@link ChangeSplit#isBefore} come first.
   *
   * @throws VersionUnavailableException if {@code throughVersion} is not committed, or, during
   *     iteration, if the rows of a commit are no longer retained
   */
  public static Iterable<ChangeSplit> planSplits(
      Table table, long afterVersion, long throughVersion) {
    checkArgument(
        0 <= afterVersion && afterVersion <= throughVersion,
        "afterVersion=%s must be from 0 to throughVersion=%s",
        afterVersion,
        throughVersion);
    Snapshot head = table.getSnapshot();
    if (throughVersion > head.getVersion()) {
      throw new VersionUnavailableException(
          "Version %d of table %s is not committed; the newest version is %d"
              .formatted(throughVersion, table.getName(), head.getVersion()));
    }
    return () -> {
      RetentionCheck retention = new RetentionCheck(table, head);
      LaterFields laterFields = new LaterFields(table, head);
      return FluentIterable.from(
              table.readChanges(afterVersion, throughVersion, Predicates.alwaysTrue()))
          .transformAndConcat(change -> planCommit(table, head, change, retention, laterFields))
          .iterator();
    };
  }

  /** Returns splits that have the live rows of {@code files} as inserts of {@code version}. */
  public static List<ChangeSplit> planInserts(
      long version, Instant timestamp, List<DataFile> files) {
    return splitDelta(
        version, timestamp, new RowDelta(List.of(), files.stream().map(FileRows::of).toList()));
  }

  /** Returns the columns as nullable, since a row may be older than a column or its constraint. */
  public static List<Field> listDataColumns(Schema schema) {
    return schema.getFields().stream().map(ChangeFeed::toNullable).toList();
  }

  static Field toNullable(Field field) {
    return new Field(field.id(), field.name(), field.type(), /* nullable= */ true);
  }

  /** Throws if one of {@code columns} has the name of a column that the feed adds. */
  public static void checkColumnNames(List<Field> columns) {
    for (Field column : columns) {
      checkArgument(
          ADDED_COLUMNS.stream().noneMatch(column.name()::equalsIgnoreCase),
          "Column '%s' has the name of a column that the change feed adds; rename it",
          column.name());
    }
  }

  /** Returns the work of reading {@code rows}, as a number of bytes. */
  public static long estimateCost(FileRows rows) {
    return FILE_COST + estimateRowCost(rows);
  }

  /** Returns the part of {@link #estimateCost} that the rows themselves cause. */
  static long estimateRowCost(FileRows rows) {
    DataFile file = rows.file();
    return rows.maxRowCount() * (ROW_COST + file.getByteCount() / file.getPhysicalRowCount());
  }

  /** Returns the work of reading {@code split}, as a number of bytes. */
  public static long estimateCost(ChangeSplit split) {
    return split.files().stream().mapToLong(ChangeFeed::estimateCost).sum()
        + split.counterparts().size() * FILE_COST
        + FileRows.sumRowCounts(split.counterparts()) * ROW_COST;
  }

  /** Returns the work of reading one of the {@link SplitGroups}, which opens each file once. */
  public static long estimateCost(List<ChangeSplit> group) {
    if (!SplitGroups.isShared(group)) {
      return estimateCost(group.get(0));
    }
    List<FileRows> files = group.stream().flatMap(split -> split.files().stream()).toList();
    return files.stream().map(rows -> rows.file().getPhysicalPath()).distinct().count() * FILE_COST
        + files.stream().mapToLong(ChangeFeed::estimateRowCost).sum();
  }

  private static List<ChangeSplit> planCommit(
      Table table,
      Snapshot head,
      Change change,
      RetentionCheck retention,
      LaterFields laterFields) {
    long version = change.entry().version();
    List<ChangeSplit> splits =
        MigrationSplits.isMigrationStep(change.entry())
            ? new MigrationSplits(table, head, change, retention, laterFields).planSplits()
            : splitDelta(version, change.entry().timestamp(), RowDelta.of(change));
    // Such a commit, whose files lack partition values, may have expired during the iteration.
    if (change.isRedacted() && !splits.isEmpty()) {
      throw retention.createError(version);
    }
    splits.forEach(retention::checkSplit);
    return splits;
  }

  static List<ChangeSplit> splitDelta(long version, Instant timestamp, RowDelta delta) {
    // The splits share these copies.
    List<FileRows> before = List.copyOf(delta.before());
    List<FileRows> after = List.copyOf(delta.after());
    List<ChangeSplit> splits = new ArrayList<>();
    for (List<FileRows> files : groupFiles(before, !after.isEmpty())) {
      splits.add(
          new ChangeSplit(
              version,
              timestamp,
              /* isBefore= */ true,
              files,
              after,
              null,
              /* hasFixedNames= */ false,
              Set.of()));
    }
    for (List<FileRows> files : groupFiles(after, !before.isEmpty())) {
      splits.add(
          new ChangeSplit(
              version,
              timestamp,
              /* isBefore= */ false,
              files,
              before,
              null,
              /* hasFixedNames= */ false,
              Set.of()));
    }
    return splits;
  }

  private static List<List<FileRows>> groupFiles(List<FileRows> files, boolean hasCounterparts) {
    long totalCost = files.stream().mapToLong(ChangeFeed::estimateCost).sum();
    long targetCost =
        Math.max(TARGET_SPLIT_COST, hasCounterparts ? totalCost / MAX_MATCHING_SPLIT_COUNT + 1 : 0);
    List<List<FileRows>> groups = new ArrayList<>();
    int startIndex = 0;
    long cost = 0;
    for (int index = 0; index < files.size(); index++) {
      cost += estimateCost(files.get(index));
      if (cost >= targetCost || index == files.size() - 1) {
        groups.add(files.subList(startIndex, index + 1));
        startIndex = index + 1;
        cost = 0;
      }
    }
    return groups;
  }
}
