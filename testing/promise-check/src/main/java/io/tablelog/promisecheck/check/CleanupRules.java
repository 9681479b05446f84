package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.check.TableModel.Version;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.Overwrite;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.RunSummary;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Checks the store's deletions, and the expiry of versions and leases. */
record CleanupRules(
    RunSummary summary, TableModel model, ObservedVersions observed, Violations violations) {
  /** The product and the store use the wall clock in milliseconds, and calls the monotonic one. */
  static final long CLOCK_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  void checkFiles() {
    Map<String, Long> lastVersionByPath = new HashMap<>();
    for (LogEntry entry : summary.log()) {
      listPaths(entry.removed()).forEach(path -> lastVersionByPath.put(path, entry.version() - 1));
    }
    // Files share Puffin objects, so a removal does not show that a path has left the table.
    long head = model.getHeadVersion();
    listPaths(model.getVersion(head).files().getElements(Request.ALL_PARTITIONS))
        .forEach(path -> lastVersionByPath.put(path, head));
    Set<String> dataKeys = new HashSet<>(summary.dataKeys());
    lastVersionByPath.forEach(
        (path, version) -> {
          Long deletionNanos = summary.deletionNanos().get(path);
          violations.checkRule(
              Rule.RETAINED_FILE,
              deletionNanos == null ? dataKeys.contains(path) : !isRetained(version, deletionNanos),
              "A file was lost or deleted while a version that holds it was retained",
              path,
              version,
              String.valueOf(deletionNanos));
        });
    for (String key : dataKeys) {
      violations.checkRule(
          Rule.NO_GARBAGE,
          lastVersionByPath.getOrDefault(key, 0L) == model.getHeadVersion(),
          "The last cleanup pass left a file that is not live",
          key);
    }
    for (String key : summary.deletionNanos().keySet()) {
      violations.checkRule(
          Rule.VALID_LOG, !key.startsWith("log/"), "A log object was deleted", key);
    }
  }

  /** A committed transaction held its lease until the commit, so its read version was pinned. */
  void checkPin(Version version) {
    if (version.origins().isEmpty()) {
      return;
    }
    Call call = version.origins().get(0);
    if (call.request() instanceof CommitFiles commit
        && commit.readSet() != null
        && model.hasVersion(commit.readSet().version())) {
      Version pinned = model.getVersion(commit.readSet().version());
      for (String path : listPaths(pinned.files().getElements(Request.ALL_PARTITIONS))) {
        long deletionNanos = summary.deletionNanos().getOrDefault(path, Long.MAX_VALUE);
        violations.checkRule(
            Rule.PINNED_FILE,
            deletionNanos > call.startNanos() - CLOCK_TOLERANCE_NANOS,
            "A file of an open transaction's read version was deleted",
            path,
            deletionNanos,
            call);
      }
    }
  }

  void checkCall(Call call) {
    Request request = call.request();
    if (call.hasOutcome(Outcome.VERSION_UNAVAILABLE)
        || call.hasOutcome(Outcome.VERSION_EXPIRED)
        || call.hasOutcome(Outcome.FILE_MISSING)) {
      violations.checkRule(
          Rule.CHANGE_FEED,
          !(request instanceof ReadChanges),
          "The change feed must work below the retention horizon",
          call);
      if (request instanceof Read read && read.mode() == ReadMode.TIME_TRAVEL) {
        checkExpiry(call, read.version());
      } else if (request instanceof Restore restore) {
        checkExpiry(call, restore.version());
      } else if (request.equals(new RunTask(Task.PREPARE))) {
        violations.checkRule(
            Rule.PINNED_FILE,
            outlastsLease(call),
            "A transaction lost its read version before its lease could expire",
            call);
      } else if (!(request instanceof ReadChanges)) {
        checkExpiry(call, observed.getHighestBefore(getReadNanos(call)));
      }
    } else if (call.hasOutcome(Outcome.LEASE_CLOSED) && ownsLease(request)) {
      violations.checkRule(
          Rule.LEASE_TIMEOUT,
          outlastsLease(call),
          "The transaction's lease closed before its timeout",
          call);
    }
  }

  private static List<String> listPaths(List<FileRef> files) {
    return files.stream().flatMap(file -> file.listPaths().stream()).toList();
  }

  private boolean outlastsLease(Call call) {
    return call.endNanos() - getReadNanos(call) + CLOCK_TOLERANCE_NANOS
        >= TimeUnit.MILLISECONDS.toNanos(summary.leaseTimeoutMillis());
  }

  /** Appends use a lease that is older than the call. */
  private static boolean ownsLease(Request request) {
    return request instanceof Merge
        || request instanceof Overwrite
        || (request instanceof CommitFiles commit && commit.readSet() != null);
  }

  /**
   * Returns the earliest time at which the version that {@code call} reads may have been the head.
   */
  private static long getReadNanos(Call call) {
    if (call.request() instanceof CommitFiles commit && commit.readSet() != null) {
      return commit.readSet().beginNanos();
    }
    long stalenessMillis = call.request() instanceof Read read ? read.stalenessMillis() : 0;
    return call.startNanos() - TimeUnit.MILLISECONDS.toNanos(stalenessMillis);
  }

  boolean isDeleted(String path, long nanos) {
    return summary.deletionNanos().getOrDefault(path, Long.MAX_VALUE)
        <= nanos + CLOCK_TOLERANCE_NANOS;
  }

  void checkExpiry(Call call, long version) {
    violations.checkRule(
        Rule.RETAINED_VERSION,
        !isRetained(version, call.endNanos()),
        "The version expired before the retention had passed",
        call);
  }

  /** Returns whether {@code version} cannot have expired by {@code nanos}. */
  boolean isRetained(long version, long nanos) {
    return version >= model.getHeadVersion()
        || nanos + CLOCK_TOLERANCE_NANOS
            < model.getVersion(version + 1).earliestCommitNanos()
                + TimeUnit.MILLISECONDS.toNanos(summary.retentionMillis());
  }
}
