package io.tablelog.promisecheck.check;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.FeedRow;
import io.tablelog.promisecheck.history.KeyedRequest.LookUpKey;
import io.tablelog.promisecheck.history.KeyedRequest.ReadChangedRows;
import io.tablelog.promisecheck.history.KeyedRequest.Revert;
import io.tablelog.promisecheck.history.KeyedRow;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.RunSummary;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Compares queries, lookups and row-level change feeds with the model. */
record KeyedReadRules(
    RunSummary summary, KeyedModel model, ObservedVersions observed, Violations violations) {
  void checkCall(Call call) {
    Request request = call.request();
    if (call.hasOutcome(Outcome.VERSION_UNAVAILABLE)
        || call.hasOutcome(Outcome.VERSION_EXPIRED)
        || call.hasOutcome(Outcome.FILE_MISSING)) {
      checkExpiry(call);
    } else if (!call.hasOutcome(Outcome.OK)) {
      return;
    } else if (request instanceof Read read) {
      checkQuery(call, read);
    } else if (request instanceof LookUpKey lookup) {
      checkLookup(call, lookup);
    } else if (request instanceof ReadChangedRows feed) {
      checkFeed(call, feed);
    }
  }

  private void checkQuery(Call call, Read read) {
    long version = call.response().version();
    violations.checkRule(
        Rule.SNAPSHOT_ROWS,
        model.hasVersion(version)
            && model.getState(version).computeDigest().equals(call.response().digest()),
        "The rows differ from those of a serial execution",
        call);
    if (read.mode() == ReadMode.TIME_TRAVEL) {
      violations.checkRule(
          Rule.TIME_TRAVEL, version == read.version(), "Another version was returned", call);
    } else {
      violations.checkRule(
          Rule.LINEARIZABLE_READ,
          version >= observed.getHighestBefore(call.startNanos()),
          "A newer version was returned earlier",
          call);
    }
  }

  private void checkLookup(Call call, LookUpKey lookup) {
    violations.checkRule(
        Rule.KEY_LOOKUP,
        LongStream.rangeClosed(
                observed.getHighestBefore(call.startNanos()), call.response().version())
            .filter(model::hasVersion)
            .mapToObj(
                version -> Digest.computeDigest(model.getState(version).selectRows(lookup.id())))
            .anyMatch(call.response().digest()::equals),
        "No version that was the head during the lookup has these rows",
        call);
  }

  private void checkFeed(Call call, ReadChangedRows feed) {
    List<FeedRow> rows = call.response().changedRows();
    violations.checkRule(
        Rule.ROW_FEED,
        Comparators.isInOrder(
                rows,
                Comparator.comparingLong(FeedRow::version)
                    .thenComparing(row -> row.type().isAddition()))
            && rows.stream()
                .allMatch(
                    row ->
                        row.version() > feed.afterVersion()
                            && row.version() <= feed.throughVersion()),
        "The rows are out of order, or outside the requested versions",
        call);
    LongStream.rangeClosed(feed.afterVersion() + 1, feed.throughVersion())
        .filter(model::hasVersion)
        .forEach(
            version ->
                checkFeedVersion(
                    call, version, rows.stream().filter(row -> row.version() == version).toList()));
  }

  private void checkFeedVersion(Call call, long version, List<FeedRow> changes) {
    Multiset<KeyedRow> rows = HashMultiset.create(model.getState(version - 1).rows());
    boolean hadRemovedRows = true;
    for (FeedRow change : changes) {
      hadRemovedRows &= change.type().isAddition() || rows.remove(change.row());
    }
    changes.stream().filter(row -> row.type().isAddition()).forEach(row -> rows.add(row.row()));
    violations.checkRule(
        Rule.ROW_FEED,
        hadRemovedRows && rows.equals(HashMultiset.create(model.getState(version).rows())),
        "The previous version and this version's feed do not give this version",
        version,
        changes,
        call.process());
    violations.checkRule(
        Rule.ROW_FEED,
        selectIds(changes, FeedRow.Type.UPDATE_PREIMAGE)
            .equals(selectIds(changes, FeedRow.Type.UPDATE_POSTIMAGE)),
        "The preimages and the postimages have different keys",
        version,
        changes);
    violations.checkRule(
        Rule.ROW_FEED,
        changes.isEmpty()
            || summary.log().stream()
                .filter(entry -> entry.version() == version)
                .map(LogEntry::kind)
                .allMatch(kind -> kind == LogEntry.Kind.WRITE || kind == LogEntry.Kind.RESTORE),
        "A compaction or an alteration has changed rows",
        version,
        changes);
  }

  private void checkExpiry(Call call) {
    long version = getOldestReadVersion(call);
    violations.checkRule(
        Rule.RETAINED_VERSION,
        version < model.getHeadVersion()
            && call.endNanos() + CleanupRules.CLOCK_TOLERANCE_NANOS
                >= model.getEarliestCommitNanos(version + 1)
                    + TimeUnit.MILLISECONDS.toNanos(summary.retentionMillis()),
        "The version expired before the retention had passed",
        call);
  }

  private long getOldestReadVersion(Call call) {
    if (call.request() instanceof Read read && read.mode() == ReadMode.TIME_TRAVEL) {
      return read.version();
    } else if (call.request() instanceof Restore restore) {
      return restore.version();
    } else if (call.request() instanceof Revert revert) {
      return revert.version() - 1;
    } else if (call.request() instanceof ReadChangedRows feed) {
      return feed.afterVersion();
    }
    return observed.getHighestBefore(call.startNanos());
  }

  private static Multiset<Long> selectIds(List<FeedRow> changes, FeedRow.Type type) {
    return HashMultiset.create(
        changes.stream().filter(row -> row.type() == type).map(row -> row.row().id()).toList());
  }
}
