package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.check.TableModel.Version;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.FindBatch;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Request.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks the content and the freshness of each successful read. */
final class ReadRules {
  private final TableModel model;
  private final ObservedVersions observed;
  private final Map<String, ObservedVersions> observedByHandle;
  private final Violations violations;

  ReadRules(History history, TableModel model, ObservedVersions observed, Violations violations) {
    this.model = model;
    this.observed = observed;
    this.violations = violations;
    observedByHandle =
        history.calls().stream()
            .filter(ReadRules::advancesHandle)
            .collect(
                Collectors.groupingBy(
                    Call::process,
                    Collectors.collectingAndThen(Collectors.toList(), ObservedVersions::new)));
  }

  void checkCall(Call call) {
    if (call.request() instanceof CommitFiles commit && commit.readSet() != null) {
      checkTransactionRead(call, commit.readSet());
    } else if (!call.hasOutcome(Outcome.OK)) {
      return;
    } else if (call.request() instanceof Read read) {
      checkContent(call, read);
      checkFreshness(call, read);
    } else if (call.request() instanceof ReadChanges feed
        && call.response().redactedFeed().isEmpty()) {
      checkChangeFeed(call, feed);
    } else if (call.request() instanceof FindBatch lookup) {
      long expectedVersion = model.findEntry(lookup.batch()).map(LogEntry::version).orElse(0L);
      long version = call.response().version();
      violations.checkRule(
          Rule.BATCH_LOOKUP,
          version == expectedVersion
              || (version == 0 && expectedVersion > observed.getHighestBefore(call.startNanos())),
          "The batch is in another version",
          call,
          expectedVersion);
    }
  }

  private static boolean advancesHandle(Call call) {
    return call.hasOutcome(Outcome.OK)
        && (call.request() instanceof Write
            || (call.request() instanceof Read read && read.mode() != ReadMode.COLD));
  }

  /** A transaction reads one committed version, even if it is refused later. */
  private void checkTransactionRead(Call call, ReadSet readSet) {
    violations.checkRule(
        Rule.SNAPSHOT_ROWS,
        model.hasVersion(readSet.version())
            && readSet
                .rows()
                .equals(
                    Digest.computeDigest(
                        TableModel.selectRows(
                            model.getVersion(readSet.version()).rows(), readSet.range()))),
        "The transaction's rows differ from its read version",
        call);
    long minVersion = observed.getHighestBefore(readSet.beginNanos());
    violations.checkRule(
        Rule.LINEARIZABLE_READ,
        readSet.version() >= minVersion,
        "A newer version was returned before the transaction began",
        call,
        minVersion);
  }

  private void checkContent(Call call, Read read) {
    Rule rule = read.readsRows() ? Rule.SNAPSHOT_ROWS : Rule.SNAPSHOT_FILES;
    boolean isCommitted = model.hasVersion(call.response().version());
    violations.checkRule(rule, isCommitted, "The version is not in the log", call);
    if (isCommitted) {
      Version version = model.getVersion(call.response().version());
      Digest expected =
          Digest.computeDigest(
              (read.readsRows() ? version.rows() : version.files()).getElements(read.partition()));
      violations.checkRule(
          rule,
          expected.equals(call.response().digest()),
          "The result differs from the version",
          call,
          expected);
    }
  }

  private void checkFreshness(Call call, Read read) {
    long version = call.response().version();
    if (read.mode() == ReadMode.TIME_TRAVEL) {
      violations.checkRule(
          Rule.TIME_TRAVEL, version == read.version(), "The result is of another version", call);
      return;
    }
    long minVersion =
        observed.getHighestBefore(
            call.startNanos() - TimeUnit.MILLISECONDS.toNanos(read.stalenessMillis()));
    violations.checkRule(
        read.mode() == ReadMode.STALE ? Rule.BOUNDED_STALENESS : Rule.LINEARIZABLE_READ,
        version >= minVersion,
        "A newer version was returned earlier",
        call,
        minVersion);
    if (read.mode() != ReadMode.COLD) {
      long handleVersion =
          Objects.requireNonNull(observedByHandle.get(call.process()))
              .getHighestBefore(call.startNanos());
      violations.checkRule(
          Rule.MONOTONIC_READ,
          version >= handleVersion,
          "The handle had returned a newer version",
          call,
          handleVersion);
    }
  }

  private void checkChangeFeed(Call call, ReadChanges feed) {
    List<LogEntry> expected =
        model.getVersions(feed.afterVersion(), feed.throughVersion()).stream()
            .flatMap(version -> version.entry().selectPartition(feed.partition()).stream())
            .toList();
    Digest expectedDigest = LogEntry.computeFeedDigest(expected);
    violations.checkRule(
        Rule.CHANGE_FEED,
        expectedDigest.equals(call.response().digest()),
        "The feed differs from the log",
        call,
        expectedDigest);
  }
}
