package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.server.sequencing.ChildSequencer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests how a server starts and stops its child processes. */
class ChildProcessTest extends ServerFixture {
  @Test
  void startsAnotherSequencerAfterAnError() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    ChildSequencer sequencer =
        closeLater(
            new ChildSequencer(
                () -> {
                  if (attemptCount.getAndIncrement() == 0) {
                    throw new OutOfMemoryError("unable to create native thread");
                  }
                  return new ProcessBuilder(
                      "sh",
                      "-c",
                      "echo '" + ChildSequencer.ADDRESS_PREFIX + "127.0.0.1:1'; exec cat");
                },
                "warehouse",
                SystemScheduler.getInstance()));

    assertThatThrownBy(sequencer.connectSequencer()::get).hasCauseInstanceOf(IOException.class);

    assertThat(sequencer.connectSequencer().get()).isNotNull();
    assertThat(sequencer.getStartCount()).isEqualTo(2);
  }

  @Test
  void letsASlowSequencerFinishItsShutdown(@TempDir Path directory) throws Exception {
    String script =
        "trap 'sleep 3; touch \"$0/released\"; exit' TERM; echo '"
            + ChildSequencer.ADDRESS_PREFIX
            + "127.0.0.1:1'; while sleep 0.05; do :; done";
    ChildSequencer sequencer =
        closeLater(
            new ChildSequencer(
                () -> new ProcessBuilder("sh", "-c", script, directory.toString()),
                "warehouse",
                SystemScheduler.getInstance()));
    assertThat(sequencer.connectSequencer().get()).isNotNull();

    sequencer.close();

    assertThat(directory.resolve("released")).exists();
  }

  @Test
  void refusesBatchesWithoutBlockingWhileItsSequencerExits(@TempDir Path directory)
      throws Exception {
    String script =
        "cd \"$0\"; trap 'touch stopping' TERM; echo '"
            + ChildSequencer.ADDRESS_PREFIX
            + "127.0.0.1:1'; until [ -e done ]; do sleep 0.05; done; touch released";
    ChildSequencer sequencer =
        closeLater(
            new ChildSequencer(
                () -> new ProcessBuilder("sh", "-c", script, directory.toString()),
                "warehouse",
                SystemScheduler.getInstance()));
    assertThat(sequencer.connectSequencer().get()).isNotNull();
    CompletableFuture<Void> closure = CompletableFuture.runAsync(sequencer::close);
    waitUntil(() -> Files.exists(directory.resolve("stopping")));

    // If this call blocks until close() returns, the child is killed before it creates "released".
    assertThat(sequencer.connectSequencer()).isCompletedExceptionally();
    Files.createFile(directory.resolve("done"));
    closure.get();

    assertThat(directory.resolve("released")).exists();
  }

  @Test
  void servesItsWorkerUntilThatHasExited(@TempDir Path directory) throws Exception {
    String script =
        "cd \"$0\"; echo $$ >started; cat >/dev/null; touch stopping; until [ -e done ]; do sleep 0.05; done";
    TableServer server =
        startServer(
            configureServer().setWorkerCommand(List.of("sh", "-c", script, directory.toString())));
    waitUntil(() -> Files.exists(directory.resolve("started")));
    assertThat(fetchPath(server, "/readyz").statusCode()).isEqualTo(200);

    CompletableFuture<Void> closure = CompletableFuture.runAsync(server::close);
    waitUntil(() -> Files.exists(directory.resolve("stopping")));
    int statusCode = fetchPath(server, "/readyz").statusCode();
    // On a saturated machine, the server may have killed the worker after its exit timeout.
    assumeTrue(
        ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve("started")).strip()))
            .isPresent());
    Files.createFile(directory.resolve("done"));
    closure.get();

    assertThat(statusCode).isEqualTo(200);
  }
}
