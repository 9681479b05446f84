package io.tablelog.iceberg.export;

import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.Purposes;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.util.ArrayList;
import java.util.List;

/** Gives each version of a table that changes slowly its own snapshot, for time travel. Blocks. */
record VersionSteps(ExportedTable table, ExportFiles output) {
  /** Bounds the work for versions that nobody may ever read. */
  private static final int MAX_FILE_COUNT = 2_000;

  /** The conversion of a version's vectors takes longer than a busy sequencer's next group. */
  private static final int MAX_UPSERTED_VECTOR_COUNT = 16;

  /** Returns the version with which a new export of the table in {@code head} starts. */
  static long selectFirstVersion(TableHeader head) {
    long oldestVersion = Math.max(head.getIncarnation(), head.getRetention().getVersion());
    return head.getFileCount() > MAX_FILE_COUNT
        ? head.getVersion()
        : Math.max(oldestVersion, head.getVersion() - SnapshotHistory.MAX_SNAPSHOT_COUNT + 1);
  }

  /** Returns whether {@code entries} are few and small enough to be exported one by one. */
  static boolean canExportEach(List<Entry> entries) {
    return entries.size() < SnapshotHistory.MAX_SNAPSHOT_COUNT
        && ExportedTable.countChangedFiles(entries) <= MAX_FILE_COUNT
        && entries.stream()
                .limit(Math.max(0, entries.size() - 1))
                .filter(entry -> Purposes.getPurpose(entry) == EntryPurpose.UPSERT)
                .mapToLong(entry -> entry.getData().getReplacedFileCount())
                .sum()
            <= MAX_UPSERTED_VECTOR_COUNT;
  }

  /** Returns {@code first}, and then the export after each of the {@code entries} since it. */
  List<Export> exportEach(Export first, List<Entry> entries) {
    List<Export> exports = new ArrayList<>(List.of(first));
    for (Entry entry : entries) {
      Export previous = exports.get(exports.size() - 1);
      exports.add(
          new ExportBuilder(table, entry.getVersion(), previous.history(), output)
              .appendChanges(previous, List.of(entry)));
    }
    return exports;
  }
}
