package io.tablelog.bench.driver;

import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.workload.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A commit in preparation. Methods do not wait for I/O. */
public interface PendingWrite {
  /** The files that a transaction removes, and the rows that they hold. */
  record Removal(FileArray files, long rowCount) {}

  /** Adds {@code files}, and returns their table-relative paths. */
  List<String> addFiles(List<SyntheticFile> files);

  /** Commits. After a failed future or an unknown outcome, a further call repeats the request. */
  CompletableFuture<CommitAnswer> commitBatch(BatchName batch);

  /** Returns a transaction's scan. */
  default ScanAnswer getScan() {
    throw new IllegalStateException("A blind append has no scan");
  }

  /** Removes the newest scanned files that overlap {@code keys}, and releases the others. */
  default Removal removeNewestFiles(int maxFileCount, KeyRange keys) {
    throw new IllegalStateException("A blind append removes no files");
  }

  /** Releases the write's lease, if it has one. */
  default void close() {}
}
