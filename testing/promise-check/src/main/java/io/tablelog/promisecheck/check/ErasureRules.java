package io.tablelog.promisecheck.check;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.TreeMultimap;
import io.tablelog.promisecheck.check.TableModel.Version;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Checks redacted change feeds, and what a complete purge has deleted. */
final class ErasureRules {
  private final TableModel model;
  private final CleanupRules cleanup;
  private final Violations violations;

  /** For each path, the versions that took it out of the table. */
  private final TreeMultimap<String, Long> removalVersions = TreeMultimap.create();

  ErasureRules(CleanupRules cleanup) {
    this.cleanup = cleanup;
    model = cleanup.model();
    violations = cleanup.violations();
    for (LogEntry entry : cleanup.summary().log()) {
      entry.removed().forEach(file -> removalVersions.put(file.path(), entry.version()));
      entry.added().forEach(file -> removalVersions.remove(file.path(), entry.version()));
    }
  }

  void checkCall(Call call) {
    if (call.request() instanceof ReadChanges feed && !call.response().redactedFeed().isEmpty()) {
      checkRedactedFeed(call, feed);
    } else if (call.request().equals(new RunTask(Task.PURGE)) && call.hasOutcome(Outcome.OK)) {
      checkPurge(call);
    }
  }

  private void checkRedactedFeed(Call call, ReadChanges feed) {
    long lastRedactedVersion = call.response().version();
    cleanup.checkExpiry(call, lastRedactedVersion - 1);
    List<LogEntry> entries = call.response().redactedFeed();
    boolean isOrdered =
        Comparators.isInStrictOrder(entries, Comparator.comparingLong(LogEntry::version))
            && entries.get(0).version() > feed.afterVersion()
            && entries.get(entries.size() - 1).version() <= feed.throughVersion();
    violations.checkRule(Rule.REDACTED_FEED, isOrdered, "The versions are out of order", call);
    if (!isOrdered) {
      return;
    }
    Map<Long, LogEntry> entriesByVersion = Maps.uniqueIndex(entries, LogEntry::version);
    for (Version version : model.getVersions(feed.afterVersion(), feed.throughVersion())) {
      LogEntry original = version.entry();
      LogEntry actual = entriesByVersion.get(original.version());
      Predicate<FileRef> mayBeErased =
          file -> original.version() <= lastRedactedVersion && hasExpired(file, original, call);
      violations.checkRule(
          Rule.REDACTED_FEED,
          actual == null
              ? original.selectPartition(feed.partition()).isEmpty()
              : actual.kind() == original.kind()
                  && actual.batch().equals(original.batch())
                  && matchesFiles(original.added(), actual.added(), feed, mayBeErased)
                  && matchesFiles(original.removed(), actual.removed(), feed, mayBeErased),
          "The feed differs from the original entry by more than erased partition values",
          call.process(),
          feed,
          original,
          String.valueOf(actual));
    }
    checkRemovals(call, feed);
  }

  /** A consumer that is given a file of another partition must also be given its removal. */
  private void checkRemovals(Call call, ReadChanges feed) {
    Set<String> paths = new HashSet<>();
    for (LogEntry entry : call.response().redactedFeed()) {
      entry.removed().forEach(file -> paths.remove(file.path()));
      entry.added().forEach(file -> paths.add(file.path()));
    }
    model
        .getVersion(feed.throughVersion())
        .files()
        .getElements(Request.ALL_PARTITIONS)
        .forEach(file -> paths.remove(file.path()));
    violations.checkRule(
        Rule.REDACTED_FEED,
        paths.isEmpty(),
        "The feed adds files and omits their removal",
        call.process(),
        feed,
        paths);
  }

  /** A file without its partition value may match any filter. */
  private static boolean matchesFiles(
      List<FileRef> original,
      List<FileRef> actual,
      ReadChanges feed,
      Predicate<FileRef> mayBeErased) {
    List<FileRef> unmatched = new ArrayList<>(actual);
    for (FileRef file : original) {
      boolean isErased = mayBeErased.test(file) && unmatched.remove(file.erasePartition());
      if (!isErased && file.isInPartition(feed.partition()) && !unmatched.remove(file)) {
        return false;
      }
    }
    return unmatched.isEmpty();
  }

  /** Returns whether the versions that hold {@code file} from {@code entry} on can have expired. */
  private boolean hasExpired(FileRef file, LogEntry entry, Call call) {
    Long removalVersion = removalVersions.get(file.path()).ceiling(entry.version());
    return removalVersion != null && !cleanup.isRetained(removalVersion - 1, call.endNanos());
  }

  private void checkPurge(Call call) {
    for (String path : listPurgedPaths(cleanup.observed().getHighestBefore(call.startNanos()))) {
      violations.checkRule(
          Rule.PURGED_FILE,
          cleanup.isDeleted(path, call.endNanos()),
          "A complete purge left a file with rows that were deleted before it",
          path,
          call);
    }
  }

  /**
   * Lists the files that {@code version} has lost or has deleted rows of, unless restored later.
   */
  private Set<String> listPurgedPaths(long version) {
    Set<String> paths = new HashSet<>();
    if (model.hasVersion(version)) {
      model
          .getVersions(0, version)
          .forEach(
              earlier -> paths.addAll(Lists.transform(earlier.entry().added(), FileRef::path)));
      model.getVersion(version).files().getElements(Request.ALL_PARTITIONS).stream()
          .filter(file -> file.deletedRowCount() == 0)
          .forEach(file -> paths.remove(file.path()));
      model.getVersions(version, model.getHeadVersion()).stream()
          .filter(later -> later.entry().kind() == LogEntry.Kind.RESTORE)
          .flatMap(restore -> restore.entry().added().stream())
          .forEach(file -> paths.remove(file.path()));
    }
    return paths;
  }
}
