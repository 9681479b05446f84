package io.tablelog.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.Exports;
import io.tablelog.iceberg.export.ExportCommitter;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.roaringbitmap.RoaringBitmap;

/** Runs catalogs, the store and cleanup on one clock that the test advances. */
@Timeout(180)
abstract class CatalogFixture {
  static final String TABLE = "tags";
  static final TableDefinition DEFINITION = TableDefinition.parseText("id int, day bigint", "day");
  static final CleanupOptions CLEANUP =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withLeaseGrace(Duration.ofMillis(10));

  /** The keys of the Iceberg objects that servers have started to write. */
  final Queue<String> writtenKeys = new ConcurrentLinkedQueue<>();

  /** Delays or fails the write of an Iceberg object. */
  volatile Function<String, CompletableFuture<Void>> writeGate = key -> completedFuture(null);

  /** Delays or fails a server's {@link ObjectStore#headObject} request. */
  volatile Function<String, CompletableFuture<Void>> headGate = key -> completedFuture(null);

  /** Delays or fails a server's {@link ObjectStore#getRange} request. */
  volatile Function<String, CompletableFuture<Void>> rangeGate = key -> completedFuture(null);

  private volatile Duration clockOffset = Duration.ZERO;
  private volatile OptionalLong stoppedNanos = OptionalLong.empty();
  private final Scheduler system = SystemScheduler.getInstance();
  final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getNanoTime" ->
                    stoppedNanos.orElseGet(system::getNanoTime) + clockOffset.toNanos();
                case "getWallTime" -> system.getWallTime().plus(clockOffset);
                default -> method.invoke(system, arguments);
              });
  final MemoryObjectStore store = new MemoryObjectStore(scheduler::getWallTime);
  private final ObjectStore gatedStore =
      Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "putObject" ->
                    passGate((String) arguments[0])
                        .thenCompose(key -> store.putObject(key, (byte[]) arguments[1]));
                case "createIfAbsent" ->
                    passGate((String) arguments[0])
                        .thenCompose(key -> store.createIfAbsent(key, (byte[]) arguments[1]));
                case "headObject" ->
                    headGate
                        .apply((String) arguments[0])
                        .thenCompose(unused -> store.headObject((String) arguments[0]));
                case "getRange" ->
                    rangeGate
                        .apply((String) arguments[0])
                        .thenCompose(
                            unused ->
                                store.getRange(
                                    (String) arguments[0],
                                    (long) arguments[1],
                                    (int) arguments[2]));
                default -> method.invoke(store, arguments);
              });
  final EnginePool engines = new EnginePool(store, scheduler, EngineSettings.createDefault());
  final Catalog client =
      Catalog.builder()
          .setObjectStore(store)
          .setEnvironment(Map.of())
          .setScheduler(scheduler)
          .build();
  private final List<IcebergCatalog> servers = new ArrayList<>();
  final EnginePool serverEngines =
      new EnginePool(gatedStore, scheduler, EngineSettings.createDefault());
  final IcebergCatalog server = startServer(serverEngines);
  Table table;

  @AfterEach
  void closeResources() {
    servers.forEach(IcebergCatalog::close);
    client.close();
  }

  final IcebergCatalog startServer() {
    return startServer(new EnginePool(gatedStore, scheduler, EngineSettings.createDefault()));
  }

  private IcebergCatalog startServer(EnginePool pool) {
    IcebergCatalog catalog =
        new IcebergCatalog("", pool, new DirectCommitter(pool), scheduler, Map.of());
    servers.add(catalog);
    return catalog;
  }

  /** Makes the monotonic time change only by {@link #advanceClock}. */
  void stopClock() {
    stoppedNanos = OptionalLong.of(system.getNanoTime());
  }

  void advanceClock(Duration duration) {
    clockOffset = clockOffset.plus(duration);
  }

  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      try {
        Thread.sleep(10);
      } catch (InterruptedException timeout) {
        throw new AssertionError("The condition stayed false", timeout);
      }
    }
  }

  /** Advances the clock until {@link #server} has published the head. */
  void awaitPublication() {
    long version = table.getSnapshot().getVersion();
    waitUntil(
        () -> {
          loadTable(server);
          advanceClock(Duration.ofSeconds(2));
          return getPublishedExport().getVersion() == version;
        });
  }

  ExportReference getPublishedExport() {
    return getPublishedExport(2);
  }

  ExportReference getPublishedExport(int icebergFormat) {
    return Exports.getExport(
        engines.getEngine(TABLE).confirmHead().join().getHeader().getExportsList(), icebergFormat);
  }

  CompletableFuture<BaseTable> startLoad(IcebergCatalog catalog, String name, int icebergFormat) {
    return startLoad(catalog, name, icebergFormat, Duration.ZERO);
  }

  CompletableFuture<BaseTable> startLoad(
      IcebergCatalog catalog, String name, int icebergFormat, Duration maxStaleness) {
    return startLoad(catalog, name, icebergFormat, ReaderProfile.DEFAULT, maxStaleness);
  }

  CompletableFuture<BaseTable> startLoad(
      IcebergCatalog catalog,
      String name,
      int icebergFormat,
      ReaderProfile reader,
      Duration maxStaleness) {
    return catalog
        .loadTable(
            TableReference.parseName(name),
            icebergFormat,
            reader,
            maxStaleness,
            RequestContext.NONE)
        .thenApply(response -> LoadTableResponseParser.fromJson(new String(response.json(), UTF_8)))
        .thenApply(
            response ->
                new BaseTable(
                    new StaticTableOperations(response.tableMetadata(), new StoreReader()),
                    name,
                    report -> {}));
  }

  @CanIgnoreReturnValue
  BaseTable loadTable(IcebergCatalog catalog) {
    return startLoad(catalog, TABLE, 2).join();
  }

  /** Appends {@code fileCount} files to each day from {@code firstDay} up to {@code endDay}. */
  @CanIgnoreReturnValue
  long appendFiles(long firstDay, long endDay, int fileCount) {
    return appendFiles(firstDay, endDay, fileCount, 100);
  }

  @CanIgnoreReturnValue
  long appendFiles(long firstDay, long endDay, int fileCount, int rowCount) {
    try (Append append = table.beginAppend()) {
      for (long index = 0; index < (endDay - firstDay) * fileCount; index++) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(1_000)
                .setRowCount(rowCount)
                .addPartitionValue(2, Value.ofLong(firstDay + index / fileCount))
                .build());
      }
      return append.commitWithoutBatchId().version();
    }
  }

  void removeFiles(Predicate predicate) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(predicate));
      transaction.commitWithoutBatchId();
    }
  }

  void deleteOneRowOfEachFile(Predicate predicate) {
    replaceVectors(
        predicate, file -> RoaringBitmap.bitmapOfRange(0, file.getDeletedRowCount() + 1));
  }

  void replaceVectors(Predicate predicate, Function<DataFile, RoaringBitmap> getPositions) {
    try (Transaction transaction = table.beginTransaction()) {
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
      for (DataFile file : transaction.scanFiles(predicate)) {
        transaction.replaceVector(file, vectors.addVector(file, getPositions.apply(file), 1));
      }
      vectors.uploadVectors().join();
      transaction.commitWithoutBatchId();
    }
  }

  /** Returns the live row count of each of the head's files, by location. */
  Map<String, Long> listExpectedFiles() {
    Map<String, Long> rowCounts = new TreeMap<>();
    for (DataFile file : table.planScan(Predicates.alwaysTrue()).files()) {
      rowCounts.put(table.getPhysicalLocation(file), file.getLiveRowCount());
    }
    return rowCounts;
  }

  /** Like {@link #listExpectedFiles}, from manifests. A file that is listed twice counts twice. */
  static Map<String, Long> planFiles(TableScan scan) {
    Map<String, Long> rowCounts = new TreeMap<>();
    for (FileScanTask task : scan.planFiles()) {
      long deletedCount = task.deletes().stream().mapToLong(DeleteFile::recordCount).sum();
      rowCounts.merge(task.file().location(), task.file().recordCount() - deletedCount, Long::sum);
    }
    return rowCounts;
  }

  /**
   * Checks that the Puffin objects of a snapshot of the head hold its vectors and no other, so that
   * a reader of whole objects is right too.
   */
  void checkPuffinObjects(BaseTable loaded) {
    Map<String, RoaringBitmap> entryPositions = new HashMap<>();
    Set<String> locations = new HashSet<>();
    for (FileScanTask task : loaded.newScan().planFiles()) {
      for (DeleteFile vector : task.deletes()) {
        locations.add(vector.location());
        entryPositions.put(
            task.file().location(),
            readBlob(vector.location(), vector.contentOffset(), vector.contentSizeInBytes()));
      }
    }
    List<String> objectFiles = new ArrayList<>();
    for (String location : locations) {
      try (PuffinReader puffin = Puffin.read(loaded.io().newInputFile(location)).build()) {
        puffin
            .fileMetadata()
            .blobs()
            .forEach(blob -> objectFiles.add(blob.properties().get("referenced-data-file")));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    assertThat(entryPositions).isEqualTo(readExpectedPositions());
    assertThat(objectFiles).hasSize(entryPositions.size()).containsAll(entryPositions.keySet());
  }

  RoaringBitmap readBlob(String location, long offset, long byteCount) {
    return DeletionVectorCodec.decodeBlob(
        ByteBuffer.wrap(store.getRange(getKey(location), offset, (int) byteCount).join()));
  }

  String getKey(String location) {
    return location.substring(store.getLocation("").length());
  }

  /** Returns the deleted positions of each of the head's files that has any, by location. */
  Map<String, RoaringBitmap> readExpectedPositions() {
    DeletionVectorReader reader = new DeletionVectorReader(table.getObjectStore());
    Map<String, RoaringBitmap> positions = new HashMap<>();
    for (DataFile file : table.planScan(Predicates.alwaysTrue()).files()) {
      if (file.getDeletedRowCount() > 0) {
        positions.put(table.getPhysicalLocation(file), reader.readVector(file).join());
      }
    }
    return positions;
  }

  List<LeaseInfo> listExportLeases() {
    return table.getLeases().stream().filter(lease -> lease.owner().contains("iceberg")).toList();
  }

  List<String> listKeys(String prefix) {
    return table.getObjectStore().listObjects(prefix, "").join().objects().stream()
        .map(ObjectInfo::key)
        .toList();
  }

  private CompletableFuture<String> passGate(String key) {
    if (!key.matches(".*\\.(avro|parquet|puffin)")) {
      return completedFuture(key);
    }
    writtenKeys.add(key);
    return writeGate.apply(key).thenApply(unused -> key);
  }

  private record DirectCommitter(EnginePool pool) implements ExportCommitter {
    @Override
    public CompletableFuture<CommitResponse> openLease(
        String table, OpenLease.Builder lease, LeaseHolder.Kind kind) {
      return pool.submitCommit(
          CommitRequest.newBuilder()
              .setTable(table)
              .setRecord(LogRecord.newBuilder().setOpenLease(lease))
              .setLeaseHolder(LeaseHolder.newBuilder().setKind(kind))
              .build());
    }

    @Override
    public CompletableFuture<CommitResponse> commitRecord(String table, LogRecord.Builder record) {
      return pool.submitCommit(
          CommitRequest.newBuilder().setTable(table).setRecord(record).build());
    }
  }

  @SuppressWarnings("serial")
  private final class StoreReader extends InMemoryFileIO {
    @Override
    public InputFile newInputFile(String location) {
      return new InMemoryInputFile(
          location, store.getObject(getKey(location)).join().orElseThrow().bytes());
    }
  }
}
