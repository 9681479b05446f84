package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.HOURLY_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restarts a job in every combination of state, writer id, table restore and former job. The rows
 * are exact, or the job is refused every time and commits nothing.
 */
@Tag("slow")
class RestartCombinationsTest extends SequenceJobFixture {
  /** The former job has committed the ids below 20, and uploaded those below 30. */
  enum State {
    NONE,
    OUTDATED,
    CURRENT
  }

  enum Restore {
    NONE,
    TO_OUTDATED_STATE,
    TO_EMPTY_TABLE
  }

  static Stream<Arguments> listArguments() {
    List<Boolean> flags = List.of(false, true);
    return Lists.<Object>cartesianProduct(
            List.of(State.values()), List.of(Restore.values()), flags, flags)
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("listArguments")
  void writesExactRowsOrIsRefusedRepeatedly(
      State state, Restore restore, boolean changesWriterId, boolean isFormerJobAlive)
      throws Exception {
    TablelogSink.Builder formerSink = createSink().setWriterId("former");
    String outdated = savePendingBatch(formerSink);
    SequenceJob former = SequenceJob.resumeJob(formerSink, HOURLY_CHECKPOINTS, outdated);
    former.emitIdsBelow(20);
    former =
        SequenceJob.resumeJob(formerSink, HOURLY_CHECKPOINTS, former.stopJob(directory, false));
    former.emitIdsBelow(30);
    String current = former.takeSavepoint(directory);
    if (!isFormerJobAlive) {
      former.cancelJob();
    }
    switch (restore) {
      case NONE -> {}
      case TO_OUTDATED_STATE -> table.restoreVersion(2);
      case TO_EMPTY_TABLE -> table.restoreVersion(1);
    }
    long storedRowCount = table.getSnapshot().getRowCount();
    long assumedRowCount =
        switch (state) {
          case NONE -> 0;
          case OUTDATED -> 10;
          case CURRENT -> 20;
        };
    TablelogSink.Builder sink = createSink().setWriterId(changesWriterId ? "new" : "former");
    ThrowingCallable restart =
        state == State.NONE
            ? () -> SequenceJob.startJob(sink, FREQUENT_CHECKPOINTS).finishJob()
            : () -> finishFromSavepoint(sink, state == State.OUTDATED ? outdated : current);

    // A new writer id states that the former one's later batches are other input, or were removed.
    boolean isAccepted =
        storedRowCount >= assumedRowCount && (changesWriterId || state == State.CURRENT);
    if (isAccepted) {
      assertThatCode(restart).doesNotThrowAnyException();
    } else {
      assertRefused(restart);
    }
    assertRefused(restart);

    if (!isAccepted) {
      assertThat(table.getSnapshot().getRowCount()).isEqualTo(storedRowCount);
    } else if (storedRowCount == assumedRowCount) {
      assertIdsBelow(ROW_COUNT);
    } else {
      assertThat(table.getSnapshot().getRowCount())
          .isEqualTo(ROW_COUNT + storedRowCount - assumedRowCount);
    }
    if (isFormerJobAlive && isAccepted && state == State.CURRENT) {
      assertThatThrownBy(former::finishJob).hasStackTraceContaining("newer batches of this writer");
      assertIdsBelow(ROW_COUNT);
    } else if (isFormerJobAlive) {
      former.cancelJob();
    }
  }

  private void assertRefused(ThrowingCallable restart) {
    long version = table.getSnapshot().getVersion();
    assertThat(Throwables.getStackTraceAsString(assertThatThrownBy(restart).actual()))
        .containsAnyOf("newer batches of this writer", "allow-undone-batches");
    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
  }
}
