package io.tablelog.simulator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives message interleavings that random faults rarely reach, on real replicas. */
@Timeout(120)
class ProposalTest {
  private static final Key KEY = Key.encodeText("key");

  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Replica[] replicas = new Replica[3];
  @TempDir private Path directory;

  private record Link(Function<Request, CompletableFuture<Reply>> sender) implements ReplicaClient {
    @Override
    public CompletableFuture<Reply> sendRequest(Request request) {
      return sender.apply(request);
    }

    @Override
    public int getLoad() {
      return 0;
    }
  }

  @BeforeEach
  void startReplicas() throws Exception {
    for (int index = 0; index < replicas.length; index++) {
      replicas[index] = new Replica(directory.resolve("disk-" + index), "test");
    }
    for (int index = 0; index < replicas.length; index++) {
      runCatchUp(index);
    }
  }

  @AfterEach
  void stopReplicas() {
    scheduler.shutdownNow();
    Arrays.stream(replicas).forEach(Replica::close);
  }

  @Test
  void discardsVoteCastBeforeDiskWasLost() throws Exception {
    CompletableFuture<Void> hasVoted = new CompletableFuture<>();
    CompletableFuture<Void> delivery = new CompletableFuture<>();
    ReplicaClient delayedLink =
        new Link(
            request ->
                request instanceof Request.Accept
                    ? delivery.thenCompose(unused -> replicas[0].handleRequest(request))
                    : replicas[0].handleRequest(request));
    CompletableFuture<Update> slowCreate =
        createIfAbsent(
            createRegisters(delayedLink, observeAccepts(1, hasVoted), createDeadLink()), "slow");
    hasVoted.join();

    replicas[1].close();
    replicas[1] = new Replica(directory.resolve("empty-disk"), "test");
    runCatchUp(1);
    Update fastCreate =
        createIfAbsent(createRegisters(createDeadLink(), createLink(1), createLink(2)), "fast")
            .join();
    delivery.complete(null);

    assertThat(fastCreate.isApplied()).isTrue();
    assertThat(slowCreate.join().isApplied()).isFalse();
  }

  @Test
  void doesNotRepeatWriteThatAnotherProposerCompletedAndDeleted() {
    CompletableFuture<Void> hasVoted = new CompletableFuture<>();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    ReplicaClient lossyLink =
        new Link(
            request ->
                request instanceof Request.Accept && !recovery.isDone()
                    ? recovery.thenCompose(unused -> createDeadLink().sendRequest(request))
                    : replicas[0].handleRequest(request));
    CompletableFuture<Update> create =
        createIfAbsent(
            createRegisters(lossyLink, observeAccepts(1, hasVoted), createDeadLink()), "once");
    hasVoted.join();

    Registers other = createRegisters(createDeadLink(), createLink(1), createLink(2));
    assertThat(other.readValue(KEY, true).join().isPresent()).isTrue();
    other.updateValue(KEY, value -> Optional.of(value.withDeletion(1))).join();
    recovery.complete(null);

    assertThat(create.join().isApplied()).isTrue();
    assertThat(other.readValue(KEY, true).join().isPresent()).isFalse();
  }

  @Test
  void completesWhileOneReplicaNeverAnswers() {
    Registers registers =
        createRegisters(
            new Link(request -> new CompletableFuture<>()), createLink(1), createLink(2));

    assertThat(createIfAbsent(registers, "first").join().isApplied()).isTrue();
    assertThat(createIfAbsent(registers, "second").join().isApplied()).isFalse();
    assertThat(registers.readValue(KEY, true).join().metadata()).asString(UTF_8).isEqualTo("first");
  }

  private static CompletableFuture<Update> createIfAbsent(Registers registers, String content) {
    return registers.updateValue(
        KEY,
        value ->
            value.isPresent()
                ? Optional.empty()
                : Optional.of(value.withContent(content.getBytes(UTF_8), Entry.NO_BYTES)));
  }

  private void runCatchUp(int index) throws InterruptedException {
    new CatchUp(
            replicas[index],
            createLink(index),
            List.of(createLink((index + 1) % 3), createLink((index + 2) % 3)))
        .runCatchUp();
  }

  private Registers createRegisters(ReplicaClient... links) {
    return new Registers(new Cluster(List.of(links), scheduler));
  }

  private ReplicaClient observeAccepts(int index, CompletableFuture<Void> hasVoted) {
    return new Link(
        request ->
            replicas[index]
                .handleRequest(request)
                .whenComplete(
                    (reply, failure) -> {
                      if (request instanceof Request.Accept) {
                        hasVoted.complete(null);
                      }
                    }));
  }

  private ReplicaClient createLink(int index) {
    return new Link(request -> replicas[index].handleRequest(request));
  }

  private static ReplicaClient createDeadLink() {
    return new Link(request -> failedFuture(new UnavailableException("The link is down")));
  }
}
