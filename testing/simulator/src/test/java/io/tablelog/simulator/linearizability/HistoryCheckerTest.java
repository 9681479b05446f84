package io.tablelog.simulator.linearizability;

import static io.tablelog.simulator.linearizability.Call.ABSENT;
import static io.tablelog.simulator.linearizability.Call.Outcome.READ;
import static io.tablelog.simulator.linearizability.Call.Outcome.REFUSED;
import static io.tablelog.simulator.linearizability.Call.Outcome.UNKNOWN;
import static io.tablelog.simulator.linearizability.Call.Outcome.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  private static final Call CREATE_A = new Call(WRITTEN, "a", ABSENT, 0, 10);
  private static final Call UNKNOWN_A = new Call(UNKNOWN, "a", ABSENT, 0, Long.MAX_VALUE);

  @Test
  void acceptsOverlappingAndLateWrites() {
    assertThat(checkCalls(CREATE_A, createRead(ABSENT, 5), new Call(REFUSED, "b", ABSENT, 1, 9)))
        .isTrue();
    assertThat(checkCalls(UNKNOWN_A, createRead(ABSENT, 20), createRead("a", 30))).isTrue();
    assertThat(checkCalls(UNKNOWN_A, createRead(ABSENT, 20))).isTrue();
  }

  @Test
  void rejectsLostWriteSecondWinnerAndFalseRefusal() {
    assertThat(checkCalls(CREATE_A, createRead(ABSENT, 20))).isFalse();
    assertThat(checkCalls(CREATE_A, new Call(WRITTEN, "b", ABSENT, 1, 9))).isFalse();
    assertThat(checkCalls(new Call(REFUSED, "b", ABSENT, 1, 9))).isFalse();
  }

  @Test
  void rejectsWriteThatIsAppliedTwice() {
    Call delete = new Call(WRITTEN, ABSENT, null, 30, 40);

    assertThat(checkCalls(UNKNOWN_A, createRead("a", 20), delete, createRead("a", 50))).isFalse();
  }

  private static Call createRead(String value, long startNanos) {
    return new Call(READ, value, null, startNanos, startNanos + 1);
  }

  private static boolean checkCalls(Call... calls) {
    return HistoryChecker.isLinearizable(List.of(calls));
  }
}
