package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.Reflection;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Grows a table by appends of two files, and counts the bytes that the engine writes for the log
 * and for checkpoints. Each checkpoint ends before the next commit, so none summarizes more than
 * its trigger. Arguments: the final file count, the writer count, and the commits per log object.
 */
public final class CheckpointBytesBenchmark {
  private static final String TABLE = "events";
  private static final int FILES_PER_PARTITION = 125;
  private static final int RETAINED_LOG_OBJECT_COUNT = 4096;
  private static final int PHASE_OBJECT_COUNT = 50_000;

  /** Runs all tasks on the caller's thread, and no timers. */
  private static final class QueueScheduler implements Scheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public Instant getWallTime() {
      return Instant.now();
    }

    @Override
    public long nextRandomLong() {
      return random.nextLong();
    }

    @Override
    public Cancellable scheduleTask(Duration delay, Runnable task) {
      return () -> {};
    }

    @Override
    public Executor getBackgroundExecutor() {
      return this;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private final QueueScheduler scheduler = new QueueScheduler();
  private final SplittableRandom random = new SplittableRandom(2);
  private final ObjectStore objects = new MemoryObjectStore(InstantSource.system());
  private final TableEngine engine;
  private final List<Long> leaseIds = new ArrayList<>();
  private long commitCount;
  private long logByteCount;
  private long checkpointByteCount;
  private long deletedSequence;

  private CheckpointBytesBenchmark(int writerCount) {
    EngineSettings settings = EngineSettings.createDefault().withCacheByteCount(1200 << 20);
    engine = new EnginePool(countWrites(), scheduler, settings).getEngine(TABLE);
    TableDefinition definition =
        TableDefinition.parseText(
            "part int, key double, id bigint, seen bigint, tag string", "part");
    Entry.Builder creation =
        Entry.newBuilder()
            .setBatch(BatchKey.newBuilder().setWriterId("creator"))
            .setCreate(TableDefinitionCodec.encodeDefinition(definition));
    commitRecords(List.of(LogRecord.newBuilder().setEntry(creation)));
    LogRecord.Builder lease =
        LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(600_000));
    while (leaseIds.size() < writerCount) {
      leaseIds.add(commitRecords(List.of(lease)).getAccepted().getLeaseId());
    }
  }

  public static void main(String[] arguments) {
    int fileCount = Integer.parseInt(arguments[0]);
    int groupSize = Integer.parseInt(arguments[2]);
    int partitionCount = fileCount / FILES_PER_PARTITION;
    CheckpointBytesBenchmark benchmark =
        new CheckpointBytesBenchmark(Integer.parseInt(arguments[1]));
    for (int tenth = 1; tenth <= 10; tenth++) {
      benchmark.measurePhase(
          "tenth " + tenth + ", all partitions",
          fileCount / 20 / groupSize,
          groupSize,
          partitionCount);
    }
    benchmark.measurePhase(
        "1% of the partitions", PHASE_OBJECT_COUNT, groupSize, partitionCount / 100);
    benchmark.measurePhase("one commit per object", PHASE_OBJECT_COUNT, 1, partitionCount / 100);
  }

  private void measurePhase(String name, int objectCount, int groupSize, int partitionCount) {
    long startLogByteCount = logByteCount;
    long startByteCount = checkpointByteCount;
    long maxByteCount = 0;
    for (int object = 0; object < objectCount; object++) {
      long previousByteCount = checkpointByteCount;
      commitRecords(Stream.generate(() -> createAppend(partitionCount)).limit(groupSize).toList());
      if (checkpointByteCount > previousByteCount) {
        maxByteCount = Math.max(maxByteCount, checkpointByteCount - previousByteCount);
        deleteGarbage();
      }
    }
    CheckpointManifest manifest = engine.findState().orElseThrow().base().manifest();
    System.out.printf(
        "%s: ratio %.2f, lifetime ratio %.2f; largest checkpoint %d MB; manifest %d KB; depth %d%n",
        name,
        (double) (checkpointByteCount - startByteCount) / (logByteCount - startLogByteCount),
        (double) checkpointByteCount / logByteCount,
        maxByteCount / 1_000_000,
        manifest.getSerializedSize() / 1000,
        PartSet.fromManifest(manifest.getFiles()).getDepth());
  }

  private LogRecord.Builder createAppend(int partitionCount) {
    int writerIndex = (int) (commitCount % leaseIds.size());
    Upload upload = new Upload(leaseIds.get(writerIndex), 1 + commitCount++ / leaseIds.size());
    List<DataFile> files =
        Stream.generate(
                () ->
                    SyntheticTable.createFile(random.nextInt(partitionCount), () -> upload, random))
            .limit(2)
            .toList();
    DataChange.Builder change =
        DataChange.newBuilder()
            .setKind(DataChange.Kind.WRITE)
            .setAdded(FileSets.stageFiles(files, new PartWriter(engine.getParts(), upload)).join());
    BatchKey.Builder batch =
        BatchKey.newBuilder()
            .setIncarnation(1)
            .setWriterId("writer-" + writerIndex)
            .setBatchNumber(upload.number());
    return LogRecord.newBuilder().setEntry(Entry.newBuilder().setBatch(batch).setData(change));
  }

  /** Returns the last record's response. */
  private CommitResponse commitRecords(List<LogRecord.Builder> records) {
    List<CompletableFuture<CommitResponse>> responses =
        records.stream()
            .map(record -> CommitRequest.newBuilder().setTable(TABLE).setRecord(record).build())
            .map(engine::submitCommit)
            .toList();
    scheduler.runTasks();
    CommitResponse response = CommitResponse.getDefaultInstance();
    for (CompletableFuture<CommitResponse> future : responses) {
      response = future.getNow(CommitResponse.getDefaultInstance());
      checkState(response.hasAccepted(), "A commit was not accepted: %s", response);
    }
    return response;
  }

  /** Frees the memory of objects that the engine does not read again. */
  private void deleteGarbage() {
    TableState state = engine.findState().orElseThrow();
    List<String> keys = new ArrayList<>(state.base().manifest().getObsoleteKeysList());
    while (deletedSequence < state.getSequence() - RETAINED_LOG_OBJECT_COUNT) {
      keys.add(LogFile.getKey(++deletedSequence));
    }
    objects.deleteObjects(keys.stream().map(key -> TABLE + "/" + key).toList()).join();
  }

  private ObjectStore countWrites() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (arguments != null && arguments.length == 2 && arguments[1] instanceof byte[] bytes) {
            String key = arguments[0].toString();
            logByteCount += key.contains("/log/") ? bytes.length : 0;
            checkpointByteCount += key.contains("/metadata/") ? bytes.length : 0;
          }
          return method.invoke(objects, arguments);
        });
  }
}
