package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Committed;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.log.InboxSlots;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.InboxRequest;
import io.tablelog.core.message.InboxSlot;
import io.tablelog.core.message.LeaseRestriction;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.verification.PeriodicWriters.Sample;
import io.tablelog.verification.SimulatedStorage.Method;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group commit without a server, on virtual time. */
class InboxTest extends ScenarioTest {
  private static final LogRecord OPEN_LEASE =
      LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(600_000)).build();

  private final ObjectStore objects = new PrefixedObjectStore(storage.objects, Cluster.TABLE);

  @BeforeEach
  void useDefaultCheckpointInterval() {
    cluster.checkpointObjectCount = EngineSettings.createDefault().checkpointObjectCount();
  }

  @Test
  void holds300WritersWithFewRequestsAndNoListing() {
    Cluster onS3 = Benchmarks.createCluster(1, 0);
    PeriodicWriters writers = new PeriodicWriters(onS3, "writer", 300, false);
    writers.startAppends(Duration.ofSeconds(10), Duration.ofSeconds(10));
    onS3.loop.advanceTime(Duration.ofSeconds(12));
    onS3.storage.requestCounts.clear();
    Sample sample = writers.runSample(Duration.ofSeconds(20));
    writers.stopAppends();
    onS3.loop.advanceTime(Duration.ofSeconds(5));

    assertThat(sample.results).hasSize(600).noneMatch(Committed::duplicate);
    assertThat(sample.getPercentile(99)).isLessThan(Duration.ofSeconds(2));
    assertThat(onS3.storage.requestCounts.count(Method.LIST)).isZero();
    assertThat(onS3.storage.requestCounts.count(Method.CREATE)).isLessThan(600);
    assertThat(onS3.storage.requestCounts.size()).isLessThan(600 * 100);
  }

  @Test
  void leavesTheInboxAloneOnceContentionHasEnded() {
    startContention().stopAppends();
    loop.advanceTime(Duration.ofSeconds(5));
    storage.deliveryPolicy =
        request -> {
          loop.checkInvariant(!request.key().contains("inbox"), "the inbox is in use", request);
          return Delivery.NORMAL;
        };
    CheckedTable writer = openTable();
    for (int batch = 0; batch < 20; batch++) {
      appendRow(writer, "a");
    }
    assertThat(listReceiptIds()).isNotEmpty();
  }

  @Test
  void replacesACommitterThatCrashes() {
    PeriodicWriters writers = startContention();
    storage.deliveryPolicy =
        request -> {
          if (request.method() == Method.GET && request.key().contains("inbox")) {
            request.node().crashNode();
            storage.deliveryPolicy = later -> Delivery.NORMAL;
          }
          return Delivery.NORMAL;
        };
    loop.runUntil(
        () -> writers.tables.stream().anyMatch(table -> table.client.node().isCrashed()),
        Duration.ofSeconds(1));
    Sample sample = writers.runSample(Duration.ofSeconds(3));
    loop.advanceTime(Duration.ofSeconds(3));
    assertThat(sample.results).hasSize(sample.startedCount).noneMatch(Committed::duplicate);
    writers.stopAppends();
  }

  @Test
  void logsARequestOnceHoweverOftenItIsStored() {
    PeriodicWriters writers = startContention();
    long baseSequence = model.getSequence();
    while (model.getSequence() < baseSequence + 80) {
      storeRequests(baseSequence, createRequest(1, OPEN_LEASE));
    }
    assertThat(listReceiptIds()).containsOnlyOnce(1L);
    writers.stopAppends();
  }

  @Test
  void logsOnlyTheValidRequestsOfASlot() {
    CommitRequest opening =
        CommitRequest.newBuilder().setTable(Cluster.TABLE).setRecord(OPEN_LEASE).build();
    long leaseId =
        loop.awaitResult(startClient().service().submitCommit(opening)).getAccepted().getLeaseId();
    LogRecord renewal =
        LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId)).build();
    InboxRequest.Builder restricted = createRequest(1, renewal);
    restricted
        .getRequestBuilder()
        .setLeaseRestriction(LeaseRestriction.newBuilder().setPrincipal("other"));
    Entry.Builder miscounted =
        Entry.newBuilder()
            .setBatch(BatchKey.newBuilder().setIncarnation(1).setWriterId("miscounted"))
            .setData(DataChange.newBuilder().setAdded(FileSet.newBuilder().setFileCount(3)));

    PeriodicWriters writers = startContention();
    Sample sample = writers.startSample();
    storeRequests(
        model.getSequence(),
        restricted,
        createRequest(2, LogRecord.getDefaultInstance()),
        createRequest(3, LogRecord.newBuilder().setEntry(miscounted).build()),
        createRequest(4, OPEN_LEASE).setDefinitionVersion(0),
        createRequest(5, renewal).setRenewalCount(9),
        createRequest(6, renewal));
    objects.putObject("log/inbox/0", new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9}).join();
    writers.stopAppends();
    loop.advanceTime(Duration.ofSeconds(3));

    assertThat(listReceiptIds()).contains(6L).doesNotContain(1L, 2L, 3L, 4L, 5L);
    assertThat(sample.results).hasSize(sample.startedCount);
  }

  @Test
  void emptiesTheSlotsWhenVersionsExpire() {
    startContention().stopAppends();
    loop.advanceTime(Duration.ofMinutes(1));
    runCleanup(NO_RETENTION);
    assertThat(objects.listObjects("log/inbox/", "").join().objects())
        .isNotEmpty()
        .allMatch(slot -> slot.byteCount() == 0);
  }

  private PeriodicWriters startContention() {
    PeriodicWriters writers = new PeriodicWriters(cluster, "writer", 20, false);
    writers.startAppends(Duration.ofSeconds(1), Duration.ofSeconds(1));
    loop.advanceTime(Duration.ofSeconds(4));
    return writers;
  }

  private static InboxRequest.Builder createRequest(long id, LogRecord record) {
    return InboxRequest.newBuilder()
        .setId(id)
        .setDefinitionVersion(1)
        .setRequest(CommitRequest.newBuilder().setRecord(record));
  }

  /** Uses several slots, because a writer may overwrite any one, and waits for a few polls. */
  private void storeRequests(long baseSequence, InboxRequest.Builder... requests) {
    InboxSlot.Builder slot =
        InboxSlot.newBuilder().setWriteId(loop.random.nextLong()).setBaseSequence(baseSequence);
    Stream.of(requests).forEach(slot::addRequests);
    for (int index = 0; index < 4; index++) {
      InboxSlots.writeSlot(objects, index, slot.build()).join();
    }
    loop.advanceTime(Duration.ofSeconds(1));
  }

  private List<Long> listReceiptIds() {
    StoredTable stored = new StoredTable(storage);
    return LongStream.rangeClosed(1, model.getSequence())
        .mapToObj(stored::readLogObject)
        .flatMap(file -> file.body().getInboxReceiptsList().stream())
        .map(InboxReceipt::getRequestId)
        .toList();
  }
}
