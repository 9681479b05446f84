package io.tablelog.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs leases against the real engine, in virtual time. */
class RotatingLeaseTest {
  private static final String TABLE = "tags";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final EnginePool pool =
      new EnginePool(
          new MemoryObjectStore(scheduler::getWallTime), scheduler, EngineSettings.createDefault());
  private final LeaseTarget target = new LeaseTarget(scheduler, pool, TABLE, 1);
  private final LeaseManager manager = new LeaseManager("test", LeaseHolder.getDefaultInstance());
  private final RotatingLease rotating = new RotatingLease(manager, target, TIMEOUT);

  @BeforeEach
  void createTable() {
    awaitResult(
        target.commitRecord(
            LogRecord.newBuilder()
                .setEntry(
                    Entry.newBuilder()
                        .setBatch(BatchKey.newBuilder().setWriterId("creator"))
                        .setCreate(
                            TableDefinitionCodec.encodeDefinition(
                                TableDefinition.parseText("id bigint"))))));
  }

  @Test
  void sharesOneOpeningAmongConcurrentUsers() {
    List<HeldLease> leases =
        awaitResult(
            Futures.collectResults(Stream.generate(rotating::acquireLease).limit(5).toList()));
    assertThat(leases).containsOnly(leases.get(0));
    assertThat(getOpenLeases()).hasSize(1);
  }

  @Test
  void waitsForALeaseThatIsStillOpeningWhenItsManagerCloses() {
    var opening = manager.openLease(target, HeldLease.Kind.TRANSACTION, TIMEOUT);

    boolean hasOpenedBeforeClosure =
        awaitResult(manager.close().thenApply(unused -> opening.isDone()));

    assertThat(hasOpenedBeforeClosure).isTrue();
    assertThat(getOpenLeases()).isEmpty();
  }

  @Test
  void renewsBeforeHalfOfTheTimeoutWhileInUse() {
    HeldLease lease = awaitResult(rotating.acquireLease());
    for (int second = 0; second < 200; second++) {
      scheduler.runFor(Duration.ofSeconds(1));
      long ageMs =
          scheduler.getWallTime().toEpochMilli()
              - getOpenLeases().get(lease.getId()).getRenewedTimestampMs();
      assertThat(ageMs).isLessThan(TIMEOUT.toMillis() / 2);
    }
  }

  @Test
  void sendsNoRenewalWhileCommitsRenewTheLease() {
    HeldLease lease = awaitResult(rotating.acquireLease());
    for (int commit = 0; commit < 10; commit++) {
      lease.recordRenewal(scheduler.getNanoTime());
      scheduler.runFor(Duration.ofSeconds(10));
    }
    assertThat(getOpenLeases().get(lease.getId()).getRenewalCount()).isZero();
  }

  @Test
  void closesAnIdleLeaseAndOpensAnotherOnDemand() {
    HeldLease first = awaitResult(rotating.acquireLease());
    awaitResult(first.removeUser());
    scheduler.runFor(TIMEOUT);
    assertThat(getOpenLeases()).isEmpty();
    assertThat(awaitResult(rotating.acquireLease()).getId()).isNotEqualTo(first.getId());
  }

  @Test
  void rotatesWithoutDelayAndKeepsThePredecessorForItsUser() {
    HeldLease first = awaitResult(rotating.acquireLease());
    scheduler.runFor(TIMEOUT.multipliedBy(2));
    assertThat(rotating.acquireLease()).isCompletedWithValue(first);
    awaitResult(first.removeUser());
    HeldLease second = awaitResult(rotating.acquireLease());
    assertThat(getOpenLeases()).containsOnlyKeys(first.getId(), second.getId());
    awaitResult(first.removeUser());
    assertThat(getOpenLeases()).containsOnlyKeys(second.getId());
  }

  @Test
  void opensANewLeaseAfterAPause() {
    HeldLease first = awaitResult(rotating.acquireLease());
    awaitResult(first.removeUser());
    scheduler.pauseFor(Duration.ofMinutes(20));
    assertThat(awaitResult(rotating.acquireLease())).isNotSameAs(first);
  }

  @Test
  void replacesALeaseWhoseRenewalIsRefused() {
    HeldLease first = awaitResult(rotating.acquireLease());
    awaitResult(target.closeLease(first.getId()));
    scheduler.runFor(TIMEOUT.dividedBy(2));
    assertThat(awaitResult(rotating.acquireLease())).isNotSameAs(first);
  }

  @Test
  void releasesAllButDurableLeasesOnClose() {
    awaitResult(rotating.acquireLease());
    awaitResult(manager.openLease(target, HeldLease.Kind.TRANSACTION, TIMEOUT));
    HeldLease durable = awaitResult(manager.openLease(target, HeldLease.Kind.DURABLE, TIMEOUT));
    awaitResult(manager.close());
    scheduler.runFor(TIMEOUT);
    assertThat(getOpenLeases()).containsOnlyKeys(durable.getId());
    assertThat(getOpenLeases().get(durable.getId()).getRenewalCount()).isZero();
  }

  private Map<Long, Lease> getOpenLeases() {
    return awaitResult(pool.getEngine(TABLE).confirmHead()).getLeases();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runFor(Duration.ofMillis(20));
    assertThat(future).isDone();
    return future.join();
  }
}
