package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.server.sequencing.ChildSequencer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequencerStartTest extends ServerFixture {
  @Test
  void waitsForAStartingSequencerOnlyWhileItUsesTheProcessor(@TempDir Path directory)
      throws Exception {
    BlockingQueue<Runnable> startChecks = new LinkedBlockingQueue<>();
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("scheduleTask")) {
                startChecks.add((Runnable) arguments[1]);
                return null;
              }
              return method.invoke(SystemScheduler.getInstance(), arguments);
            });
    String script =
        "cd \"$0\"; echo $$ >pid; touch started; until [ -e idle ]; do :; done; exec cat";
    ChildSequencer sequencer =
        closeLater(
            new ChildSequencer(
                () -> new ProcessBuilder("sh", "-c", script, directory.toString()),
                "warehouse",
                scheduler));
    CompletableFuture<?> connection = sequencer.connectSequencer();
    waitUntil(() -> Files.exists(directory.resolve("started")));
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve("pid")).strip()))
            .orElseThrow();
    waitUntil(() -> child.info().totalCpuDuration().orElseThrow().toSeconds() >= 1);
    Files.createFile(directory.resolve("idle"));

    startChecks.take().run();
    assertThat(connection).isNotDone();

    startChecks.take().run();
    assertThatThrownBy(connection::get).hasCauseInstanceOf(TimeoutException.class);
    child.onExit().get();
  }
}
