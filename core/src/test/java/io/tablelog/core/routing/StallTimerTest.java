package io.tablelog.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.runtime.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallTimerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Duration> intervals = new ArrayList<>();
  private final StallTimer timer = new StallTimer(scheduler, intervals::add);

  @Test
  void doublesTheIntervalUntilItIsStopped() {
    timer.startTimer(Duration.ofSeconds(1));
    scheduler.runFor(Duration.ofSeconds(7));
    timer.stopTimer();
    assertThat(intervals).map(Duration::toSeconds).containsExactly(1L, 2L, 4L);
    assertThat(scheduler.countTasks()).isZero();
  }

  @Test
  void doesNotRestartAfterItIsStopped() {
    timer.stopTimer();
    timer.startTimer(Duration.ofSeconds(1));
    assertThat(scheduler.countTasks()).isZero();
  }
}
