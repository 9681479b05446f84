package io.tablelog.promisecheck.check;

import com.google.common.collect.Multimaps;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Detects a client whose upserts wait while other writers commit, although there is no fault. A
 * slow machine delays all writers and a fast one commits many versions, so it needs both measures.
 */
final class StarvationRules {
  private static final long MAX_OVERTAKING_VERSION_COUNT = 100;

  /** A call with a shorter request timeout may just have given up before its turn. */
  private static final Duration LONG_CALL = Duration.ofSeconds(15);

  private StarvationRules() {}

  static void checkUpserts(List<Call> calls, ObservedVersions observed, Violations violations) {
    for (Call phase : calls) {
      if (phase.request().equals(new RunTask(Task.FAULT_FREE_LOAD))) {
        Multimaps.index(
                calls.stream().filter(call -> call.request() instanceof Upsert).toList(),
                Call::process)
            .asMap()
            .values()
            .forEach(upserts -> checkClient(phase, upserts, observed, violations));
      }
    }
  }

  private static void checkClient(
      Call phase, Collection<Call> upserts, ObservedVersions observed, Violations violations) {
    NavigableSet<Long> acknowledgementNanos = new TreeSet<>();
    upserts.stream()
        .filter(call -> call.hasOutcome(Outcome.OK) && !call.response().duplicate())
        .forEach(call -> acknowledgementNanos.add(call.endNanos()));
    for (Call call : upserts) {
      if (call.startNanos() < phase.startNanos()
          || call.endNanos() > phase.endNanos()
          || call.endNanos() - call.startNanos() < LONG_CALL.toNanos()) {
        continue;
      }
      Long previousNanos = acknowledgementNanos.floor(call.startNanos());
      Long nextNanos = acknowledgementNanos.higher(call.startNanos());
      long startNanos =
          previousNanos == null ? phase.startNanos() : Math.max(phase.startNanos(), previousNanos);
      long endNanos = nextNanos == null ? phase.endNanos() : Math.min(phase.endNanos(), nextNanos);
      long versionCount =
          observed.getHighestBefore(endNanos) - observed.getHighestBefore(startNanos);
      violations.checkRule(
          Rule.NO_STARVATION,
          endNanos < call.endNanos() || versionCount <= MAX_OVERTAKING_VERSION_COUNT,
          "Without a fault, other writers committed many versions while the client committed no upsert",
          versionCount,
          call);
    }
  }
}
