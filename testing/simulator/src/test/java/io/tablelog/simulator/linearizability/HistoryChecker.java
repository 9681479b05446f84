package io.tablelog.simulator.linearizability;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides whether one key's history is linearizable, by exhaustive search with memoization. */
final class HistoryChecker {
  private final List<Call> calls;
  private final Set<SearchState> visitedStates = new HashSet<>();

  private record SearchState(BitSet appliedCalls, String value) {}

  private HistoryChecker(Collection<Call> calls) {
    this.calls = calls.stream().sorted(Comparator.comparingLong(Call::endNanos)).toList();
  }

  static boolean isLinearizable(Collection<Call> calls) {
    return new HistoryChecker(calls).searchOrder(new BitSet(), Call.ABSENT);
  }

  private boolean searchOrder(BitSet appliedCalls, String value) {
    int first = appliedCalls.nextClearBit(0);
    if (first == calls.size() || calls.get(first).outcome() == Call.Outcome.UNKNOWN) {
      return true;
    } else if (!visitedStates.add(new SearchState(appliedCalls, value))) {
      return false;
    }
    long earliestEndNanos = calls.get(first).endNanos();
    for (int index = first; index < calls.size(); index = appliedCalls.nextClearBit(index + 1)) {
      Call call = calls.get(index);
      Optional<String> nextValue = call.applyTo(value);
      if (call.startNanos() <= earliestEndNanos && nextValue.isPresent()) {
        BitSet nextCalls = (BitSet) appliedCalls.clone();
        nextCalls.set(index);
        if (searchOrder(nextCalls, nextValue.get())) {
          return true;
        }
      }
    }
    return false;
  }
}
