import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.StateTransition;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Compares one entry that has members with an empty entry for each member, and times a group on a
 * committer that has looked up none of its writers.
 *
 * <p>Usage: {@code java -cp 'DISTRIBUTION/lib/*' GroupEncodings.java}
 */
public final class GroupEncodings {
  private static final int RANGE_LATENCY_MS = 100;

  public static void main(String[] arguments) {
    for (int memberCount : new int[] {60, 400, 60, 400}) {
      measureReplay("members", encodeGroup(memberCount, true), memberCount);
      measureReplay("empty entries", encodeGroup(memberCount, false), memberCount);
    }
    for (int writerCount : new int[] {300, 2000, 300, 2000}) {
      measureColdGroup(writerCount);
    }
  }

  private static byte[] encodeGroup(int memberCount, boolean usesMembers) {
    LogObject.Builder object = LogObject.newBuilder().setSequence(1);
    Entry.Builder data = object.addRecordsBuilder().getEntryBuilder();
    data.setVersion(1).setData(DataChange.getDefaultInstance());
    for (int index = 0; index < memberCount; index++) {
      BatchId batch = createBatchId(index, 100_000);
      if (usesMembers) {
        data.addMembers(
            GroupMember.newBuilder()
                .setWriterId(batch.writerId())
                .setBatchNumber(batch.batchNumber())
                .setSourceId(batch.sourceId())
                .setOperation("upsert")
                .setPrincipal("streams")
                .setRequestId(1));
      } else {
        object
            .addRecordsBuilder()
            .getEntryBuilder()
            .setVersion(index + 2)
            .setBatch(
                BatchKey.newBuilder()
                    .setIncarnation(1)
                    .setWriterId(batch.writerId())
                    .setBatchNumber(batch.batchNumber()))
            .setSourceId(batch.sourceId())
            .setOperation("upsert")
            .setPrincipal("streams")
            .setRequestId(1)
            .setData(DataChange.getDefaultInstance());
      }
    }
    return LogFile.encodeBody(object.build());
  }

  private static void measureReplay(String encoding, byte[] bytes, int memberCount) {
    int replayCount = 2_000_000 / memberCount;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int replay = 0; replay < replayCount; replay++) {
      StateTransition.replayWithoutDigests(ControlState.EMPTY, 0, LogFile.decodeBytes(1, bytes));
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "%s, memberCount=%d: %d bytes and %d ns for each member%n",
        encoding, memberCount, bytes.length / memberCount, cpuNanos / replayCount / memberCount);
  }

  private static void measureColdGroup(int writerCount) {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    int groupCount = 100;
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id bigint, tag string", "tag"));
      for (int number = 0; number < groupCount; number++) {
        commitGroup(table, writerCount, number);
      }
    }
    EnginePool pool =
        new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
    pool.getEngine("t").writeCheckpoint().thenCompose(unused -> pool.shutDown()).join();
    AtomicInteger readCount = new AtomicInteger();
    try (Catalog catalog = Catalog.builder().setObjectStore(delayRanges(store, readCount)).build()) {
      Table table = catalog.loadTable("t");
      long coldMs = commitGroup(table, writerCount, groupCount);
      long warmMs = commitGroup(table, writerCount, groupCount + 1);
      System.out.printf(
          "writerCount=%d: cold %d ms, warm %d ms, %d ranged reads of %d ms%n",
          writerCount, coldMs, warmMs, readCount.get(), RANGE_LATENCY_MS);
    }
  }

  private static ObjectStore delayRanges(ObjectStore store, AtomicInteger readCount) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (!method.getName().equals("getRange")) {
                return result;
              }
              readCount.incrementAndGet();
              return ((CompletableFuture<?>) result)
                  .thenApplyAsync(
                      bytes -> bytes,
                      CompletableFuture.delayedExecutor(RANGE_LATENCY_MS, TimeUnit.MILLISECONDS));
            });
  }

  /** Returns the duration of the commit in milliseconds. */
  private static long commitGroup(Table table, int writerCount, long number) {
    List<GroupedBatch> members = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      members.add(
          GroupedBatch.of(createBatchId(index, number), "upsert")
              .withPredecessor(
                  number == 0
                      ? PreviousBatch.NONE
                      : PreviousBatch.of(createBatchId(index, number - 1))));
    }
    try (Append append = table.beginAppend()) {
      long startNanos = System.nanoTime();
      BatchGroups.commitAppend(append, members).join();
      return (System.nanoTime() - startNanos) / 1_000_000;
    }
  }

  private static BatchId createBatchId(int writerIndex, long number) {
    return BatchId.of("user-tags-stream-" + writerIndex, number)
        .withSourceId("offsets %d-%d".formatted(1000 * number, 1000 * number + 999));
  }
}
