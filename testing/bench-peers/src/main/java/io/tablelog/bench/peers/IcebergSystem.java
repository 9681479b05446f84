package io.tablelog.bench.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.workload.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Iceberg Java with fast appends, cached manifests, and retries that never run out. */
final class IcebergSystem extends PeerSystem {
  private static final String BATCH_PROPERTY = "batch";
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "part", Types.IntegerType.get()),
          Types.NestedField.optional(2, "key", Types.DoubleType.get()),
          Types.NestedField.optional(3, "id", Types.LongType.get()),
          Types.NestedField.optional(4, "seen", Types.TimestampType.withZone()),
          Types.NestedField.optional(5, "tag", Types.StringType.get()));
  private static final PartitionSpec SPEC =
      PartitionSpec.builderFor(SCHEMA).identity("part").build();
  private static final Map<String, String> PROPERTIES =
      Map.of(
          TableProperties.FORMAT_VERSION, "2",
          TableProperties.METADATA_COMPRESSION, "gzip",
          TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "10",
          TableProperties.COMMIT_NUM_RETRIES, "10000",
          TableProperties.COMMIT_MIN_RETRY_WAIT_MS, "50",
          TableProperties.COMMIT_MAX_RETRY_WAIT_MS, "5000");

  private final BlockingStore store;
  private final IcebergFileIo fileIo;
  private final Map<String, String> metadataLocations = new ConcurrentHashMap<>();

  IcebergSystem(BlockingStore store) {
    this.store = store;
    this.fileIo = new IcebergFileIo(store);
  }

  /** One manifest holds one chunk, which is about 500 KB and a narrow range of partitions. */
  @Override
  int getPreloadChunkSize() {
    return 10_000;
  }

  @Override
  long createTable(String tableName, Iterator<List<NamedFile>> chunks) {
    IcebergOperations operations = new IcebergOperations(tableName, metadataLocations, fileIo);
    operations.commit(
        null,
        TableMetadata.newTableMetadata(SCHEMA, SPEC, BlockingStore.ROOT + tableName, PROPERTIES));
    AppendFiles append = new BaseTable(operations, tableName).newFastAppend();
    while (chunks.hasNext()) {
      List<NamedFile> chunk = chunks.next();
      ManifestWriter<DataFile> writer =
          ManifestFiles.write(
              2,
              SPEC,
              fileIo.newOutputFile(operations.metadataFileLocation(UUID.randomUUID() + ".avro")),
              null);
      try (writer) {
        chunk.forEach(file -> writer.add(createDataFile(tableName, file)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      append.appendManifest(writer.toManifestFile());
    }
    append.commit();
    saveCatalog(tableName);
    return operations.getCommittedSequenceNumber();
  }

  @Override
  BlockingClient openClient(String tableName) {
    IcebergOperations operations = openOperations(tableName);
    Table table = new BaseTable(operations, tableName, report -> {});
    return new BlockingClient() {
      @Override
      public long appendFiles(BatchName batch, List<NamedFile> files) {
        AppendFiles append = table.newFastAppend().set(BATCH_PROPERTY, formatBatch(batch));
        files.forEach(file -> append.appendFile(createDataFile(tableName, file)));
        append.commit();
        return operations.getCommittedSequenceNumber();
      }

      @Override
      public ScanAnswer planScan(FileQuery query) {
        Snapshot snapshot;
        synchronized (table) {
          table.refresh();
          snapshot = table.currentSnapshot();
        }
        List<String> locations = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks =
            table
                .newScan()
                .useSnapshot(snapshot.snapshotId())
                .filter(createFilter(query))
                .planFiles()) {
          tasks.forEach(task -> locations.add(task.file().location()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return new ScanAnswer(
            snapshot.sequenceNumber(),
            () -> FileDigest.computeDigest(locations, location -> getPath(tableName, location)));
      }
    };
  }

  @Override
  List<LogEntry> readLog(String tableName, long afterVersion, long throughVersion) {
    Table table = new BaseTable(openOperations(tableName), tableName);
    return Lists.newArrayList(table.snapshots()).stream()
        .filter(
            snapshot ->
                snapshot.sequenceNumber() > afterVersion
                    && snapshot.sequenceNumber() <= throughVersion)
        .map(
            snapshot ->
                new LogEntry(
                    snapshot.sequenceNumber(),
                    parseBatch(requireNonNull(snapshot.summary().get(BATCH_PROPERTY))),
                    FileDigest.computeDigest(
                        SnapshotChanges.builderFor(table)
                            .snapshot(snapshot)
                            .build()
                            .addedDataFiles(),
                        file -> getPath(tableName, file.location())),
                    FileDigest.EMPTY))
        .toList();
  }

  @Override
  public void stopClients() {
    super.stopClients();
    metadataLocations.keySet().forEach(this::saveCatalog);
  }

  /** Stores the catalog's entry, which a new process reads with one request. */
  private void saveCatalog(String tableName) {
    try {
      store.writeObject(
          getCatalogLocation(tableName),
          requireNonNull(metadataLocations.get(tableName)).getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IcebergOperations openOperations(String tableName) {
    metadataLocations.computeIfAbsent(
        tableName,
        name ->
            new String(
                store.readObject(getCatalogLocation(name)).orElseThrow(), StandardCharsets.UTF_8));
    return new IcebergOperations(tableName, metadataLocations, fileIo);
  }

  private static String getCatalogLocation(String tableName) {
    return BlockingStore.ROOT + tableName + "/catalog-entry";
  }

  private static String getPath(String tableName, String location) {
    return location.substring(BlockingStore.ROOT.length() + tableName.length() + 1);
  }

  private static Expression createFilter(FileQuery query) {
    Expression partitions =
        query.partitions().stream()
            .map(
                range ->
                    Expressions.and(
                        Expressions.greaterThanOrEqual("part", range.first()),
                        Expressions.lessThan("part", range.end())))
            .reduce(Expressions.alwaysFalse(), Expressions::or);
    return query.keys().equals(KeyRange.UNBOUNDED)
        ? partitions
        : Expressions.and(
            partitions,
            Expressions.greaterThanOrEqual("key", query.keys().first()),
            Expressions.lessThan("key", query.keys().end()));
  }

  private static DataFile createDataFile(String tableName, NamedFile named) {
    SyntheticFile file = named.file();
    Metrics metrics =
        new Metrics(
            file.rowCount(),
            null,
            null,
            Map.of(2, 0L, 3, 0L, 4, 0L, 5, 0L),
            Map.of(2, 0L),
            encodeBounds(
                file.keyMinimum(), file.idMinimum(), file.seenMinimumMicros(), file.tagMinimum()),
            encodeBounds(
                file.getKeyMaximum(),
                file.idMaximum(),
                file.seenMaximumMicros(),
                file.tagMaximum()));
    return DataFiles.builder(SPEC)
        .withPath(BlockingStore.ROOT + tableName + "/" + named.path())
        .withFormat(FileFormat.PARQUET)
        .withPartitionValues(List.of(Integer.toString(file.partition())))
        .withFileSizeInBytes(file.byteCount())
        .withMetrics(metrics)
        .build();
  }

  /** Encodes the bounds of the columns that follow {@code part}. */
  private static Map<Integer, ByteBuffer> encodeBounds(Object... values) {
    return IntStream.range(0, values.length)
        .boxed()
        .collect(
            Collectors.toMap(
                index -> index + 2,
                index -> Conversions.toByteBuffer(SCHEMA.findType(index + 2), values[index])));
  }
}
