package io.tablelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.eclipse.jetty.util.thread.Scheduler;
import org.junit.jupiter.api.Test;

class DisconnectDetectorTest {
  private final Queue<Runnable> checks = new ArrayDeque<>();
  private final Scheduler scheduler =
      new ScheduledExecutorScheduler() {
        @Override
        public Task schedule(Runnable task, long delay, TimeUnit unit) {
          checks.add(task);
          return () -> checks.remove(task);
        }
      };
  private final ByteArrayEndPoint connection = new ByteArrayEndPoint();
  private final AtomicBoolean isDisconnected = new AtomicBoolean();
  private final DisconnectDetector detector =
      new DisconnectDetector(connection, scheduler, () -> isDisconnected.set(true));

  @Test
  void reportsEndOfInput() {
    detector.scheduleCheck();
    checks.remove().run();
    assertThat(isDisconnected).isFalse();

    connection.addInputEOF();
    checks.remove().run();
    assertThat(isDisconnected).isTrue();
    assertThat(checks).isEmpty();
  }

  @Test
  void forbidsReuseAfterReadingPipelinedRequest() {
    detector.scheduleCheck();
    connection.addInput("GET /");
    checks.remove().run();

    assertThat(isDisconnected).isFalse();
    assertThat(detector.stopChecks()).isFalse();
  }

  @Test
  void readsNothingAfterItStops() {
    detector.scheduleCheck();
    assertThat(detector.stopChecks()).isTrue();
    connection.addInput("GET /");
    checks.remove().run();

    assertThat(detector.stopChecks()).isTrue();
    assertThat(checks).isEmpty();
  }
}
