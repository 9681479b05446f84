package io.tablelog.simulator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives message interleavings that random faults rarely reach, on real replicas. */
@Timeout(120)
class ProposalTest {
  private static final Key KEY = Key.encodeText("key");
  private static final Entry CHUNK =
      new Entry(
          Key.encodeText(Key.CHUNK_PREFIX + "1"),
          Ballot.createInitial(1),
          Entry.NO_BYTES,
          new byte[] {1, 2, 3});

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

  private void restartReplica(int index, String diskName) {
    replicas[index].close();
    try {
      replicas[index] = new Replica(directory.resolve(diskName), "test");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives one replica a vote for {@code content}, as an accept that reached no other does. */
  private void storeVote(int index, Key key, String content, Ballot ballot) {
    Value value = Value.INITIAL.withContent(content.getBytes(UTF_8), Entry.NO_BYTES);
    replicas[index].installEntries(List.of(value.encodeEntry(key, ballot))).join();
  }

  private String readWithoutFirstReplica() {
    return new String(
        createRegisters(createDeadLink(), createLink(1), createLink(2))
            .readValue(KEY, true)
            .join()
            .metadata(),
        UTF_8);
  }

  @Test
  void keepsItsEntryIfTheSourceOfItsCatchUpLosesItsDisk() throws Exception {
    storeVote(0, KEY, "kept", Ballot.createUnique(1, 2));
    storeVote(2, KEY, "kept", Ballot.createUnique(1, 1));
    restartReplica(2, "disk-2");
    ReplicaClient source =
        new Link(
            request -> {
              if (request instanceof Request.Read) {
                restartReplica(0, "empty-disk");
              }
              return replicas[0].handleRequest(request);
            });

    new CatchUp(replicas[2], createLink(2), List.of(source, createLink(1))).runCatchUp();

    assertThat(readWithoutFirstReplica()).isEqualTo("kept");
  }

  @Test
  void choosesAValueBeforeReturningItFromTwoUnconfirmedCopies() throws Exception {
    storeVote(0, KEY, "first", Ballot.createUnique(1, 1));
    storeVote(2, KEY, "second", Ballot.createUnique(1, 2));
    restartReplica(2, "empty-disk");
    // Both catch-ups overlap: each scans the other replica before that has copied anything.
    Reply emptyScan = replicas[1].handleRequest(new Request.Scan(Key.MIN, Key.MAX, 1, true)).join();
    runCatchUp(1);
    ReplicaClient earlyLink =
        new Link(
            request ->
                request instanceof Request.Scan
                    ? CompletableFuture.completedFuture(emptyScan)
                    : replicas[1].handleRequest(request));
    new CatchUp(replicas[2], createLink(2), List.of(createLink(0), earlyLink)).runCatchUp();
    assertThat(readWithoutFirstReplica()).isEqualTo("first");

    restartReplica(2, "disk-2");
    runCatchUp(2);

    assertThat(readWithoutFirstReplica()).isEqualTo("first");
  }

  private void storeChunkOnPeersOfEmptyReplica() {
    for (int index : new int[] {1, 2}) {
      replicas[index].installEntries(List.of(CHUNK)).join();
    }
    restartReplica(0, "empty-disk");
  }

  private byte[] readChunkOfFirstReplica() {
    return replicas[0]
        .handleRequest(new Request.Read(List.of(CHUNK.key()), true, false))
        .join()
        .entries()
        .get(0)
        .body();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void copiesAChunkFromAnyPeerThatHasItIntact(int damagedCount) throws Exception {
    storeChunkOnPeersOfEmptyReplica();
    for (int index = 1; index <= damagedCount; index++) {
      for (Path file : MoreFiles.listFiles(directory.resolve("disk-" + index + "/chunks"))) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }

    runCatchUp(0);

    assertThat(readChunkOfFirstReplica())
        .isEqualTo(damagedCount == 2 ? Entry.NO_BYTES : CHUNK.body());
  }

  @Test
  void continuesItsCatchUpAfterAFailedChunkWrite() throws Exception {
    storeChunkOnPeersOfEmptyReplica();
    Path chunkDirectory = directory.resolve("empty-disk/chunks");
    Files.delete(chunkDirectory);
    AtomicInteger scanCount = new AtomicInteger();
    ReplicaClient self =
        new Link(
            request -> {
              if (request instanceof Request.Scan && scanCount.incrementAndGet() == 2) {
                assertThat(chunkDirectory.toFile().mkdir()).isTrue();
              }
              return replicas[0].handleRequest(request);
            });

    new CatchUp(replicas[0], self, List.of(createLink(1), createLink(2))).runCatchUp();

    assertThat(readChunkOfFirstReplica()).isEqualTo(CHUNK.body());
    assertThat(directory.resolve("empty-disk/incomplete-chunks")).isEmptyDirectory();
  }

  @Test
  void limitsTheBodiesThatConcurrentListingsRepair() {
    List<Key> keys =
        IntStream.range(0, 200).mapToObj(index -> Key.encodeText("key" + index)).toList();
    Value value = Value.INITIAL.withContent(new byte[1], new byte[1]);
    List<Entry> entries =
        keys.stream().map(key -> value.encodeEntry(key, Ballot.createUnique(1, 1))).toList();
    replicas[1].installEntries(entries).join();
    CompletableFuture<Void> delivery = new CompletableFuture<>();
    AtomicInteger requestCount = new AtomicInteger();
    ReplicaClient delayedLink =
        new Link(
            request -> {
              requestCount.incrementAndGet();
              return delivery.thenCompose(unused -> replicas[1].handleRequest(request));
            });
    Registers registers = createRegisters(createDeadLink(), delayedLink, createLink(2));

    var repairs =
        entries.stream().map(entry -> registers.resolveVotes(new Votes(entry, false))).toList();

    assertThat(requestCount).hasValueLessThanOrEqualTo(32);
    delivery.complete(null);
    assertThat(Futures.collectResults(repairs).join()).hasSize(200).allMatch(Value::isPresent);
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
