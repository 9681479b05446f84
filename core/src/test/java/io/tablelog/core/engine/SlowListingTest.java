package io.tablelog.core.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap that only a slow listing shows is not taken for the end of the log, in virtual time. */
class SlowListingTest {
  private static final Duration LISTING_DELAY = Duration.ofSeconds(30);
  private static final String PREFIX = TestTable.NAME + "/";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ObjectStore store = new MemoryObjectStore(scheduler::getWallTime);
  private final TableEngine writer = startEngine(store);
  private final TableEngine engine =
      startEngine(
          Reflection.newProxy(
              ObjectStore.class,
              (proxy, method, arguments) ->
                  method.getName().equals("listObjects")
                      ? scheduler
                          .completeAfter(LISTING_DELAY)
                          .thenCompose(
                              unused ->
                                  store.listObjects((String) arguments[0], (String) arguments[1]))
                      : method.invoke(store, arguments)));

  @BeforeEach
  void createTable() {
    Entry.Builder create = Entry.newBuilder().setCreate(TestTable.DEFINITION.toProto());
    create.getBatchBuilder().setWriterId("creator");
    var unused =
        writer.submitCommit(
            TestTable.createRequest(LogRecord.newBuilder().setEntry(create)).build());
    scheduler.runFor(Duration.ofSeconds(1));
    appendObjects(19);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "16"})
  void waitsForTheListingBeforeTheFirstReadAndCommit(String hint) {
    long headSequence = createLongGap(hint);

    CompletableFuture<TableState> head = engine.confirmHead();
    scheduler.runFor(Duration.ofSeconds(10));
    CompletableFuture<CommitResponse> response = openLease(engine);
    scheduler.runFor(LISTING_DELAY);

    assertThat(head).isCompletedWithValueMatching(state -> state.getSequence() >= headSequence);
    assertThat(response).isCompletedWithValueMatching(CommitResponse::hasAccepted);
    assertThat(store.headObject(PREFIX + LogFile.getKey(21)).join()).isEmpty();
  }

  @Test
  void waitsForTheListingIfAnOpenTableHasLostItsHint() {
    var unused = engine.confirmHead();
    scheduler.runFor(Duration.ofSeconds(61));
    long headSequence = createLongGap("");

    CompletableFuture<TableState> head = engine.confirmHead();
    scheduler.runFor(LISTING_DELAY.plusSeconds(1));

    assertThat(head).isCompletedWithValueMatching(state -> state.getSequence() == headSequence);
  }

  /** Deletes the objects from sequence 21 up to a new checkpoint, and returns the head sequence. */
  private long createLongGap(String hint) {
    appendObjects(60);
    CompletableFuture<Boolean> checkpoint = writer.writeCheckpoint();
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(checkpoint).isCompletedWithValue(true);
    store
        .deleteObjects(
            LongStream.rangeClosed(21, 70)
                .mapToObj(sequence -> PREFIX + LogFile.getKey(sequence))
                .toList())
        .join();
    store.putObject(PREFIX + "log_hint", hint.getBytes(US_ASCII)).join();
    return writer.findState().orElseThrow().getSequence();
  }

  private void appendObjects(int objectCount) {
    for (int index = 0; index < objectCount; index++) {
      CompletableFuture<CommitResponse> response = openLease(writer);
      scheduler.runFor(Duration.ofSeconds(1));
      assertThat(response).isCompletedWithValueMatching(CommitResponse::hasAccepted);
    }
  }

  private static CompletableFuture<CommitResponse> openLease(TableEngine committer) {
    LogRecord.Builder record = LogRecord.newBuilder();
    record.getOpenLeaseBuilder().setTimeoutMs(60_000);
    return committer.submitCommit(TestTable.createRequest(record).build());
  }

  private TableEngine startEngine(ObjectStore warehouse) {
    return new EnginePool(warehouse, scheduler, EngineSettings.createDefault())
        .getEngine(TestTable.NAME);
  }
}
