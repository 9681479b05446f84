package io.tablelog.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.demo.DemoHistory.GroupSummary;
import io.tablelog.cli.demo.DemoHistory.Observation;
import io.tablelog.client.Committed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each check of the demo fails on the fault that it is meant to detect. */
class DemoCheckerTest {
  private static final DemoBatch BATCH = new DemoBatch(DemoBatch.HEALTHY_STREAM, 1);
  private static final long GROUP = BATCH.listIds().get(0) / DemoBatch.GROUP_SIZE;
  private static final GroupSummary WHOLE_GROUP =
      new GroupSummary(
          DemoBatch.GROUP_SIZE,
          DemoBatch.GROUP_SIZE,
          (long) DemoBatch.GROUP_SIZE * BATCH.getScore());

  private final DemoHistory history = new DemoHistory();

  @BeforeEach
  void recordValidHistory() {
    history.addAcknowledgement(BATCH, new Committed(2, false));
    history.addAcknowledgement(BATCH, new Committed(2, true));
    history.addObservation(new Observation(2, 2, Map.of(GROUP, WHOLE_GROUP)));
    DemoChecker checker = new DemoChecker(history);
    assertThat(List.of(checker.checkReruns(), checker.checkAtomicity(), checker.checkFreshness()))
        .allMatch(DemoChecker.Check::passed);
  }

  @Test
  void detectsMissingAndRepeatedRow() {
    List<List<Object>> rows = new ArrayList<>(BATCH.createRows());
    assertThat(new DemoChecker(history).checkRows(List.of(BATCH), rows).passed()).isTrue();
    rows.set(0, rows.get(1));
    assertThat(new DemoChecker(history).checkRows(List.of(BATCH), rows))
        .matches(check -> !check.passed() && check.detail().contains("1 missing, 1 extra"));
  }

  @Test
  void detectsUncommittedBatch() {
    List<DemoBatch> inputBatches = List.of(BATCH, new DemoBatch(1, 1));
    assertThat(new DemoChecker(history).checkRows(inputBatches, BATCH.createRows()).passed())
        .isFalse();
  }

  @Test
  void detectsRowsOfAnotherOrder() {
    DemoBatch delete = new DemoBatch(DemoBatch.WRITER_KINDS.indexOf(DemoBatch.Kind.DELETE), 1);
    history.addAcknowledgement(delete, new Committed(3, false));
    DemoChecker checker = new DemoChecker(history);
    List<List<Object>> rows = BATCH.createRows();
    assertThat(checker.checkRows(List.of(BATCH, delete), rows.subList(1, rows.size())).passed())
        .isTrue();
    assertThat(checker.checkRows(List.of(BATCH, delete), rows).passed()).isFalse();
  }

  @Test
  void detectsSecondVersionOfBatch() {
    history.addAcknowledgement(BATCH, new Committed(3, true));
    assertThat(new DemoChecker(history).checkReruns().passed()).isFalse();
  }

  @Test
  void detectsPartialCommit() {
    history.addObservation(
        new Observation(2, 2, Map.of(GROUP, new GroupSummary(50, 50, 50L * BATCH.getScore()))));
    assertThat(new DemoChecker(history).checkAtomicity().passed()).isFalse();
  }

  @Test
  void detectsRowsOfLaterVersion() {
    history.addObservation(new Observation(1, 1, Map.of(GROUP, WHOLE_GROUP)));
    assertThat(new DemoChecker(history).checkAtomicity().passed()).isFalse();
  }

  @Test
  void detectsStaleRead() {
    history.addObservation(new Observation(2, 1, Map.of()));
    assertThat(new DemoChecker(history).checkFreshness().passed()).isFalse();
  }
}
