package io.tablelog.bench.peers;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.bench.workload.TableGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adapts a blocking library to the load generator: each pending call has its own thread. */
abstract class PeerSystem implements SystemUnderTest {
  /** A data file with its table-relative path. */
  record NamedFile(String path, SyntheticFile file) {}

  /** One client's state in the library. */
  interface BlockingClient {
    /** Commits, retrying lost races, and returns the version. */
    long appendFiles(BatchName batch, List<NamedFile> files);

    ScanAnswer planScan(FileQuery query);
  }

  volatile ExecutorService threads = createThreads();

  abstract BlockingClient openClient(String tableName);

  /** Creates a table with the files of {@code chunks}, and returns its version. */
  abstract long createTable(String tableName, Iterator<List<NamedFile>> chunks);

  /**
   * Preloads the files in partition order and without the history, as after a full optimization and
   * expiry of the table.
   */
  @Override
  public Preload preloadTable(String tableName, TableGroup group, long seed) {
    FileArray files = new FileArray(group.fileCount());
    Stream<NamedFile> sortedFiles =
        Arrays.stream(
                IntStream.range(0, group.partitionCount())
                    .flatMap(
                        partition ->
                            IntStream.iterate(
                                partition,
                                index -> index < group.fileCount(),
                                index -> index + group.partitionCount()))
                    .toArray())
            .mapToObj(
                index ->
                    nameFile(
                        SyntheticFile.createPreloadedFile(seed, index, group.partitionCount())))
            .peek(
                named ->
                    files.addFile(
                        FileDigest.hashPath(named.path()),
                        named.file().partition(),
                        named.file().keyMinimum()));
    long version =
        createTable(tableName, Iterators.partition(sortedFiles.iterator(), getPreloadChunkSize()));
    return new Preload(version, files, Map.of());
  }

  abstract int getPreloadChunkSize();

  @Override
  public TableClient connectClient(String tableName, ClientRole role) {
    BlockingClient client = openClient(tableName);
    return new TableClient() {
      @Override
      public CompletableFuture<PendingWrite> beginAppend() {
        return completedFuture(new PeerAppend(client));
      }

      @Override
      public CompletableFuture<PendingWrite> beginTransaction(FileQuery query, ReadSet readSet) {
        throw new UnsupportedOperationException("The peer drivers run no transactions");
      }

      @Override
      public CompletableFuture<ScanAnswer> planScan(FileQuery query, OptionalLong version) {
        return CompletableFuture.supplyAsync(() -> client.planScan(query), threads);
      }

      /** The peers have no background work. */
      @Override
      public void setSuspended(boolean suspended) {}
    };
  }

  /** The peers have no servers. */
  @Override
  public void warmTable(String tableName) {}

  /** The peers run no cleanup, which spares them its load. */
  @Override
  public void runCleanup(String tableName) {}

  @Override
  public long loadFullIndex(String tableName) {
    return requireNonNull(
            openClient(tableName).planScan(FileQuery.ALL_FILES).digestSupplier().get())
        .fileCount();
  }

  @Override
  public FinalState readFinalState(String tableName, long preloadVersion) {
    ScanAnswer scan = openClient(tableName).planScan(FileQuery.ALL_FILES);
    List<LogEntry> log = readLog(tableName, preloadVersion, scan.version());
    return new FinalState(scan.version(), requireNonNull(scan.digestSupplier().get()), log);
  }

  abstract List<LogEntry> readLog(String tableName, long afterVersion, long throughVersion);

  @Override
  public void stopClients() {
    threads.shutdownNow();
    threads = createThreads();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private static ExecutorService createThreads() {
    return Executors.newCachedThreadPool(
        new ThreadFactoryBuilder().setDaemon(true).setNameFormat("peer-%d").build());
  }

  static String formatBatch(BatchName batch) {
    return batch.writerId() + "#" + batch.batchNumber();
  }

  static BatchName parseBatch(String text) {
    String[] parts = text.split("#");
    return new BatchName(parts[0], Long.parseLong(parts[1]));
  }

  private static NamedFile nameFile(SyntheticFile file) {
    return new NamedFile(
        "data/" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".parquet", file);
  }

  private final class PeerAppend implements PendingWrite {
    private final BlockingClient client;
    private final List<NamedFile> namedFiles = new ArrayList<>();
    private @Nullable CompletableFuture<CommitAnswer> answer;

    PeerAppend(BlockingClient client) {
      this.client = client;
    }

    @Override
    public List<String> addFiles(List<SyntheticFile> files) {
      List<NamedFile> added = files.stream().map(PeerSystem::nameFile).toList();
      namedFiles.addAll(added);
      return Lists.transform(added, NamedFile::path);
    }

    /** Without deduplication, a commit with an unknown outcome must not be sent again. */
    @Override
    public CompletableFuture<CommitAnswer> commitBatch(BatchName batch) {
      if (answer == null) {
        answer =
            CompletableFuture.supplyAsync(
                () ->
                    new CommitAnswer(
                        CommitAnswer.Outcome.COMMITTED, client.appendFiles(batch, namedFiles)),
                threads);
      }
      return answer;
    }
  }
}
