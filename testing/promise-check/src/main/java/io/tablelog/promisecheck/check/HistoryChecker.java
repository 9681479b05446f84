package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.check.TableModel.Version;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.KeyedRequest.CreateKeyedTable;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.RunSummary;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Applies every {@link Rule} to a history. */
public final class HistoryChecker {
  /** The requests that each surviving client must complete after the faults stop. */
  static final Set<String> PROGRESS_LABELS =
      Set.of("AppendFile", "Transaction", "Merge", "Query LINEARIZABLE");

  private HistoryChecker() {}

  /** Returns the violations, of which a correct run has none. */
  public static List<Violation> findViolations(History history) {
    if (history.calls().get(0).request() instanceof CreateKeyedTable creation) {
      return KeyedHistoryChecker.findViolations(history, creation.hasSequenceColumn());
    }
    Violations violations = new Violations();
    List<LogEntry> log = history.summary().log();
    for (int index = 0; index < log.size(); index++) {
      if (log.get(index).version() != index + 1) {
        return List.of(
            new Violation(
                Rule.VALID_LOG,
                "Expected version %s, but the entry is %s".formatted(index + 1, log.get(index))));
      }
    }
    TableModel model = new TableModel(history);
    ObservedVersions observed = new ObservedVersions(history.calls());
    LogRules logRules = new LogRules(model, observed, violations);
    WriteRules writeRules = new WriteRules(model, violations);
    ReadRules readRules = new ReadRules(history, model, observed, violations);
    CleanupRules cleanupRules = new CleanupRules(history.summary(), model, observed, violations);
    ErasureRules erasureRules = new ErasureRules(cleanupRules);
    for (Version version : model.getVersions(0, model.getHeadVersion())) {
      logRules.checkVersion(version);
      cleanupRules.checkPin(version);
    }
    cleanupRules.checkFiles();
    for (Call call : history.calls()) {
      if (call.request() instanceof Write write) {
        writeRules.checkCall(call, write);
      }
      readRules.checkCall(call);
      cleanupRules.checkCall(call);
      erasureRules.checkCall(call);
      checkOutcome(call, violations);
    }
    checkProgress(history, PROGRESS_LABELS, violations);
    return violations.toList();
  }

  static void checkOutcome(Call call, Violations violations) {
    violations.checkRule(
        Rule.DOCUMENTED_OUTCOME,
        !call.hasOutcome(Outcome.UNEXPECTED_ERROR),
        "The manual does not allow this error",
        call);
  }

  static void checkProgress(History history, Set<String> labels, Violations violations) {
    RunSummary summary = history.summary();
    violations.checkRule(
        Rule.PROGRESS,
        summary.unexpectedExits().isEmpty(),
        "A process crashed or did not finish",
        summary.unexpectedExits());
    for (String process : summary.survivors()) {
      Set<String> missingLabels = new TreeSet<>(labels);
      history.calls().stream()
          .filter(call -> call.process().equals(process) && call.hasOutcome(Outcome.OK))
          .filter(
              call -> call.startNanos() > summary.recoveryNanos() && !call.response().duplicate())
          .forEach(call -> missingLabels.remove(call.request().getLabel()));
      violations.checkRule(
          Rule.PROGRESS,
          missingLabels.isEmpty(),
          "These requests did not succeed after the faults stopped",
          process,
          missingLabels);
    }
  }
}
