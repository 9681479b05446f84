package io.tablelog.bench.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.delta.kernel.Operation;
import io.delta.kernel.Snapshot;
import io.delta.kernel.TableManager;
import io.delta.kernel.Transaction;
import io.delta.kernel.TransactionCommitResult;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.expressions.AlwaysFalse;
import io.delta.kernel.expressions.And;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Literal;
import io.delta.kernel.expressions.Or;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.hook.PostCommitHook;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.statistics.DataFileStatistics;
import io.delta.kernel.transaction.DataLayoutSpec;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampType;
import io.delta.kernel.utils.CloseableIterable;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.workload.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delta Kernel with retries that never run out, post-commit snapshots, and checksums and
 * checkpoints written in the background.
 */
final class DeltaSystem extends PeerSystem {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaSystem.class);
  private static final int MAX_RETRIES = 10_000;
  private static final StructType SCHEMA =
      new StructType()
          .add("part", IntegerType.INTEGER)
          .add("key", DoubleType.DOUBLE)
          .add("id", LongType.LONG)
          .add("seen", TimestampType.TIMESTAMP)
          .add("tag", StringType.STRING);
  private static final Column PART = new Column("part");
  private static final Column KEY = new Column("key");
  private static final Column ID = new Column("id");
  private static final Column SEEN = new Column("seen");
  private static final Column TAG = new Column("tag");

  private final BlockingStore store;
  private final Engine engine;
  private final Semaphore checkpointPermit = new Semaphore(1);

  DeltaSystem(BlockingStore store) {
    this.store = store;
    this.engine = DefaultEngine.create(new DeltaFileIo(store));
  }

  @Override
  int getPreloadChunkSize() {
    return 50_000;
  }

  @Override
  long createTable(String tableName, Iterator<List<NamedFile>> chunks) {
    Transaction create =
        TableManager.buildCreateTableTransaction(BlockingStore.ROOT + tableName, SCHEMA, "preload")
            .withDataLayoutSpec(DataLayoutSpec.partitioned(List.of(PART)))
            .withTableProperties(Map.of("delta.checkpointInterval", "500"))
            .build(engine);
    Snapshot snapshot =
        create
            .commit(engine, CloseableIterable.emptyIterable())
            .getPostCommitSnapshot()
            .orElseThrow();
    while (chunks.hasNext()) {
      List<NamedFile> chunk = chunks.next();
      snapshot = commitFiles(snapshot, "preload", chunk).getPostCommitSnapshot().orElseThrow();
    }
    try {
      snapshot.writeChecksum(engine, Snapshot.ChecksumWriteMode.FULL);
      snapshot.writeCheckpoint(engine);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return snapshot.getVersion();
  }

  @Override
  BlockingClient openClient(String tableName) {
    return new BlockingClient() {
      /** Present after a commit that lost no race, when it is probably still the head. */
      private Optional<Snapshot> postCommitSnapshot = Optional.empty();

      @Override
      public long appendFiles(BatchName batch, List<NamedFile> files) {
        TransactionCommitResult result =
            commitFiles(
                postCommitSnapshot.orElseGet(() -> loadHead(tableName)), formatBatch(batch), files);
        postCommitSnapshot = result.getPostCommitSnapshot();
        result.getPostCommitHooks().forEach(hook -> threads.execute(() -> runHook(hook)));
        return result.getVersion();
      }

      @Override
      public ScanAnswer planScan(FileQuery query) {
        Snapshot snapshot = loadHead(tableName);
        List<String> paths = new ArrayList<>();
        try (CloseableIterator<FilteredColumnarBatch> batches =
            snapshot
                .getScanBuilder()
                .withFilter(createFilter(query))
                .build()
                .getScanFiles(engine)) {
          batches.forEachRemaining(
              batch ->
                  batch
                      .getRows()
                      .forEachRemaining(row -> paths.add(InternalScanFileUtils.getFilePath(row))));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return new ScanAnswer(
            snapshot.getVersion(), () -> FileDigest.computeDigest(paths, path -> path));
      }
    };
  }

  @Override
  List<LogEntry> readLog(String tableName, long afterVersion, long throughVersion) {
    ObjectMapper mapper = new ObjectMapper();
    List<LogEntry> log = new ArrayList<>();
    for (long version = afterVersion + 1; version <= throughVersion; version++) {
      byte[] bytes =
          store
              .readObject(
                  "%s%s/_delta_log/%020d.json".formatted(BlockingStore.ROOT, tableName, version))
              .orElseThrow();
      try {
        ArrayNode actions =
            mapper
                .createArrayNode()
                .addAll(mapper.readerFor(JsonNode.class).<JsonNode>readValues(bytes).readAll());
        String engineInfo = actions.findValue("engineInfo").asText();
        log.add(
            new LogEntry(
                version,
                parseBatch(engineInfo.substring(engineInfo.indexOf('/') + 1)),
                FileDigest.computeDigest(
                    actions.findValues("add"), add -> add.get("path").asText()),
                FileDigest.EMPTY));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return log;
  }

  private Snapshot loadHead(String tableName) {
    return TableManager.loadSnapshot(BlockingStore.ROOT + tableName).build(engine);
  }

  private TransactionCommitResult commitFiles(
      Snapshot snapshot, String engineInfo, List<NamedFile> files) {
    Transaction transaction =
        snapshot
            .buildUpdateTableTransaction(engineInfo, Operation.WRITE)
            .withMaxRetries(MAX_RETRIES)
            .build(engine);
    Row state = transaction.getTransactionState(engine);
    List<Row> actions = new ArrayList<>();
    files.stream()
        .collect(
            Collectors.groupingBy(
                named -> named.file().partition(),
                TreeMap::new,
                Collectors.mapping(named -> createStatus(snapshot, named), Collectors.toList())))
        .forEach(
            (partition, statuses) ->
                Transaction.generateAppendActions(
                        engine,
                        state,
                        Utils.toCloseableIterator(statuses.iterator()),
                        Transaction.getWriteContext(
                            engine, state, Map.of("part", Literal.ofInt(partition))))
                    .forEachRemaining(actions::add));
    return transaction.commit(
        engine, CloseableIterable.inMemoryIterable(Utils.toCloseableIterator(actions.iterator())));
  }

  /** Skips a full checksum, which replays the table, and a checkpoint while another is running. */
  private void runHook(PostCommitHook hook) {
    try {
      if (hook.getType() == PostCommitHook.PostCommitHookType.CHECKSUM_SIMPLE) {
        hook.threadSafeInvoke(engine);
      } else if (hook.getType() == PostCommitHook.PostCommitHookType.CHECKPOINT
          && checkpointPermit.tryAcquire()) {
        try {
          hook.threadSafeInvoke(engine);
        } finally {
          checkpointPermit.release();
        }
      }
    } catch (IOException e) {
      LOGGER.warn("The post-commit hook {} failed", hook.getType(), e);
    }
  }

  private static DataFileStatus createStatus(Snapshot snapshot, NamedFile named) {
    SyntheticFile file = named.file();
    DataFileStatistics statistics =
        new DataFileStatistics(
            file.rowCount(),
            createBounds(
                file.keyMinimum(), file.idMinimum(), file.seenMinimumMicros(), file.tagMinimum()),
            createBounds(
                file.getKeyMaximum(),
                file.idMaximum(),
                file.seenMaximumMicros(),
                file.tagMaximum()),
            Map.of(KEY, 0L, ID, 0L, SEEN, 0L, TAG, 0L),
            Optional.empty());
    return new DataFileStatus(
        snapshot.getPath() + "/" + named.path(),
        file.byteCount(),
        file.seenMaximumMicros() / 1000,
        Optional.of(statistics));
  }

  private static Map<Column, Literal> createBounds(
      double key, long id, long seenMicros, String tag) {
    return Map.of(
        KEY,
        Literal.ofDouble(key),
        ID,
        Literal.ofLong(id),
        SEEN,
        Literal.ofTimestamp(seenMicros),
        TAG,
        Literal.ofString(tag));
  }

  private static Predicate createFilter(FileQuery query) {
    Predicate partitions =
        query.partitions().stream()
            .map(
                range ->
                    createRange(PART, Literal.ofInt(range.first()), Literal.ofInt(range.end())))
            .reduce(Or::new)
            .orElse(AlwaysFalse.ALWAYS_FALSE);
    return query.keys().equals(KeyRange.UNBOUNDED)
        ? partitions
        : new And(
            partitions,
            createRange(
                KEY, Literal.ofDouble(query.keys().first()), Literal.ofDouble(query.keys().end())));
  }

  private static Predicate createRange(Column column, Literal first, Literal end) {
    return new And(new Predicate(">=", column, first), new Predicate("<", column, end));
  }
}
