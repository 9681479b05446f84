package io.tablelog.bench.check;

import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.CleanupSettings;
import io.tablelog.bench.workload.Seconds;
import java.util.List;

/** Checks that each read returned exactly the matching files of one committed version. */
final class ReadChecker {
  private ReadChecker() {}

  static void checkReads(
      TableHistory history,
      CommitOrder order,
      FileModel model,
      CleanupSettings cleanup,
      Findings findings) {
    long retentionNanos = Seconds.toNanos(cleanup.retentionS());
    List.copyOf(history.getReads()).parallelStream()
        .forEach(read -> checkRead(read, order, model, retentionNanos, findings));
  }

  private static void checkRead(
      ReadCall read, CommitOrder order, FileModel model, long retentionNanos, Findings findings) {
    long version = read.version();
    if (!order.containsVersion(version)
        || (version > order.baseVersion()
            && order.getCommit(version).sentNanos > read.answeredNanos())) {
      findings.addViolation(Violation.READ_MISMATCH, read + " has an uncommitted version");
    } else if (read.files() == null) {
      if (version == order.getHeadVersion()
          || read.answeredNanos() < order.getCommit(version + 1).sentNanos + retentionNanos) {
        findings.addViolation(Violation.RETAINED_VERSION_EXPIRED, read);
      }
    } else {
      FileDigest expectedFiles = model.computeDigest(read.query(), version);
      if (!expectedFiles.equals(read.files())) {
        findings.addViolation(Violation.READ_MISMATCH, read + "; expected " + expectedFiles);
      }
    }
  }
}
