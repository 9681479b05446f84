package io.tablelog.promisecheck.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.KeyedRequest.AppendKeyedRows;
import io.tablelog.promisecheck.history.KeyedRequest.KeyChange;
import io.tablelog.promisecheck.history.KeyedRequest.Revert;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Compares the writes to a table with a primary key, and their responses, with its log. */
final class KeyedWriteRules {
  private final KeyedModel model;
  private final ObservedVersions observed;
  private final Violations violations;
  private final Map<String, Long> highestNumberByWriter = new HashMap<>();
  private final ListMultimap<Long, LogEntry> entriesByVersion = ArrayListMultimap.create();

  KeyedWriteRules(KeyedModel model, ObservedVersions observed, Violations violations) {
    this.model = model;
    this.observed = observed;
    this.violations = violations;
  }

  /** Must precede {@link #checkCall}. */
  void checkLog(List<LogEntry> log) {
    Set<String> batchKeys = new HashSet<>();
    for (LogEntry entry : log) {
      entriesByVersion.put(entry.version(), entry);
      if (entry.kind() == LogEntry.Kind.WRITE || entry.kind() == LogEntry.Kind.RESTORE) {
        List<Call> calls = model.getCalls(entry.batch());
        boolean isFirst = batchKeys.add(entry.batch().getKey());
        violations.checkRule(Rule.UNIQUE_BATCH, isFirst, "The batch was committed twice", entry);
        violations.checkRule(
            Rule.REQUESTED_COMMIT, !calls.isEmpty(), "No client sent this batch", entry);
        if (isFirst && !calls.isEmpty()) {
          checkEntry(entry, calls);
        }
      }
    }
  }

  void checkCall(Call call, Write write) {
    long version = model.getVersion(write.batch());
    if (call.hasOutcome(Outcome.OK)) {
      violations.checkRule(
          Rule.ACKNOWLEDGED_COMMIT,
          version == call.response().version(),
          "The log lacks the batch at the acknowledged version",
          call,
          version);
      violations.checkRule(
          Rule.DUPLICATE_FLAG,
          call.response().duplicate() || !isCommittedBefore(write.batch(), call),
          "A rerun was not reported as a duplicate",
          call);
    } else if (call.hasOutcome(Outcome.OUT_OF_ORDER)) {
      violations.checkRule(
          Rule.WRITER_ORDER,
          write instanceof Upsert upsert && mayBeOutOfOrder(upsert, call),
          "A rerun or the writer's next batch was refused",
          call);
    } else if (call.hasOutcome(Outcome.CONFLICT)) {
      violations.checkRule(
          Rule.JUSTIFIED_CONFLICT,
          !(write instanceof AppendKeyedRows),
          "A blind append had a conflict",
          call);
    } else if (call.hasOutcome(Outcome.NOT_REVERTIBLE)) {
      violations.checkRule(
          Rule.JUSTIFIED_REFUSAL,
          write instanceof Revert revert && mayRefuseRevert(revert.version(), call),
          "A revert was refused without a cause that the manual lists",
          call);
    }
  }

  /** Appends, and upserts that delete no row, can be reverted until a restore follows them. */
  private boolean mayRefuseRevert(long version, Call call) {
    if (version < 2 || !model.hasVersion(version)) {
      return true;
    }
    KeyedState before = model.getState(version - 1);
    KeyedState after = model.getState(version);
    // An upsert of a key with several rows deletes all but one.
    boolean deletesRows =
        before.subtractRows(after).stream()
            .anyMatch(
                row -> after.selectRows(row.id()).size() < before.selectRows(row.id()).size());
    return deletesRows
        || after.subtractRows(before).isEmpty()
        || !entriesByVersion.get(version).stream().allMatch(this::isAppendOrUpsertWithoutDeletes)
        || LongStream.rangeClosed(version + 1, model.getHeadVersion())
            .takeWhile(later -> model.getEarliestCommitNanos(later) < call.endNanos())
            .anyMatch(later -> entriesByVersion.get(later).get(0).kind() == LogEntry.Kind.RESTORE);
  }

  private boolean isAppendOrUpsertWithoutDeletes(LogEntry entry) {
    List<Call> calls = model.getCalls(entry.batch());
    Request request = calls.isEmpty() ? null : calls.get(0).request();
    return request instanceof AppendKeyedRows
        || (request instanceof Upsert upsert
            && upsert.changes().stream().noneMatch(KeyChange::isDelete));
  }

  private void checkEntry(LogEntry entry, List<Call> calls) {
    List<Call> origins =
        calls.stream().filter(call -> !call.response().outcome().isRefusal()).toList();
    violations.checkRule(
        Rule.FINAL_REFUSAL,
        !origins.isEmpty(),
        "Every call of this batch was refused",
        entry,
        calls);
    violations.checkRule(
        Rule.COMMIT_ORDER,
        origins.isEmpty()
            || observed.getHighestBefore(origins.get(0).startNanos()) < entry.version(),
        "The version was returned before any call that may have committed this batch began",
        entry,
        calls);
    violations.checkRule(
        Rule.DUPLICATE_FLAG,
        calls.stream().map(Call::response).filter(KeyedWriteRules::isOriginalCommit).count() <= 1,
        "Several calls were told that they committed the batch",
        calls);
    if (calls.get(0).request() instanceof Upsert upsert) {
      Batch batch = entry.batch();
      long highestNumber = highestNumberByWriter.getOrDefault(batch.writerId(), -1L);
      violations.checkRule(
          Rule.WRITER_ORDER,
          upsert.namesPredecessor()
              ? batch.number() == highestNumber + 1
              : batch.number() > highestNumber,
          "A change batch was committed after a higher one, or not after its predecessor",
          entry,
          highestNumber);
      highestNumberByWriter.merge(batch.writerId(), batch.number(), Math::max);
    } else if (calls.get(0).request() instanceof Revert revert) {
      violations.checkRule(
          Rule.SERIALIZABLE_READ,
          revert.version() < entry.version()
              && model
                  .getState(entry.version() - 1)
                  .rows()
                  .containsAll(
                      model
                          .getState(revert.version())
                          .subtractRows(model.getState(revert.version() - 1))),
          "A version was reverted after another commit had changed one of its rows",
          entry);
    }
  }

  private boolean mayBeOutOfOrder(Upsert upsert, Call call) {
    Batch batch = upsert.batch();
    if (upsert.namesPredecessor()) {
      return batch.number() > 0
          && !isCommittedBefore(new Batch(batch.writerId(), batch.number() - 1, ""), call);
    }
    return model.getVersion(batch) == 0
        && highestNumberByWriter.getOrDefault(batch.writerId(), -1L) > batch.number();
  }

  private boolean isCommittedBefore(Batch batch, Call call) {
    long version = model.getVersion(batch);
    return version > 0 && version <= observed.getHighestBefore(call.startNanos());
  }

  private static boolean isOriginalCommit(Response response) {
    return response.outcome() == Outcome.OK && !response.duplicate();
  }
}
