package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One table in one Iceberg format, and the reads that its exports need. The reads block.
 *
 * @param sharesDeleteObjects whether one object may hold the vectors of many data files
 */
public record ExportedTable(
    ExportResources resources, String name, int icebergFormat, boolean sharesDeleteObjects) {
  /** Beyond either limit, comparing every segment with the index is cheaper than a replay. */
  private static final int MAX_REPLAYED_ENTRY_COUNT = 10_000;

  private static final int MAX_REPLAYED_FILE_COUNT = 500_000;

  static long countChangedFiles(Entry entry) {
    DataChange change = entry.getData();
    return change.getAdded().getFileCount() + change.getRemoved().getFileCount();
  }

  static long countChangedFiles(List<Entry> entries) {
    return entries.stream().mapToLong(ExportedTable::countChangedFiles).sum();
  }

  /**
   * Returns whether the log's export in this Iceberg format has another encoding. Each server then
   * keeps its own export, under leases that pin no earlier version. So erasure finds its objects
   * only if it exports no such version.
   */
  public boolean differsFromPublishedExport() {
    return sharesDeleteObjects && icebergFormat == 2;
  }

  /** Throws unless the table in {@code head} exists and can have this Iceberg format. */
  public void checkState(TableState head) {
    CatalogNames.requireTable(name, MigrationSources.isReadable(head.getHeader()));
    if (icebergFormat > 2) {
      TableFormats.requireVersion2(head.getHeader().getFormat(), name, "Iceberg format 3");
    }
  }

  TableState confirmHead() {
    TableState head = getEngine().confirmHead().join();
    checkState(head);
    return head;
  }

  /** Returns the oldest retained version that this server knows of. */
  long getRetainedVersion() {
    return getEngine()
        .findState()
        .orElseGet(this::confirmHead)
        .getHeader()
        .getRetention()
        .getVersion();
  }

  TableEngine getEngine() {
    return resources.pool().getEngine(name);
  }

  IcebergLayout createLayout(TableDefinitionProto definition) {
    return new IcebergLayout(
        TableDefinitionCodec.decodeDefinition(definition), getEngine().getStore(), icebergFormat);
  }

  ExportFiles createOutput(String keyPrefix) {
    return new ExportFiles(getEngine().getStore(), keyPrefix, resources.scheduler());
  }

  /** Makes the next export check each delete file in the store. */
  void invalidateDeleteFiles() {
    resources.vectors().invalidateTable(getEngine().getStore());
  }

  long getNanoTime() {
    return resources.scheduler().getNanoTime();
  }

  boolean hasElapsed(long startNanos, Duration duration) {
    return getNanoTime() - startNanos >= duration.toNanos();
  }

  TableHeader readHeader(long version) {
    return getEngine().runAtVersion(version, state -> completedFuture(state.header())).join();
  }

  /** Returns false if Tablelog's own readers refuse the files of the retained {@code version}. */
  boolean hasReadableFiles(long version) {
    return Futures.recoverFailure(
            checkFiles(version, RequestContext.NONE).thenApply(unused -> true),
            ServiceException.class,
            failure ->
                failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .join();
  }

  /** Fails as a scan of {@code version} does if that is not available. Does not block. */
  public CompletableFuture<?> checkFiles(long version, RequestContext context) {
    return getEngine()
        .readSnapshot(
            ReadRequest.newBuilder()
                .setVersion(version)
                .setPredicate(PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_FALSE))
                .build(),
            context);
  }

  FilePage readFiles(long version, StatisticsSelection selection, ByteString token, int byteCount) {
    return getEngine()
        .runAtVersion(
            version,
            state ->
                state.files().scanFiles(BoundPredicate.ALWAYS_TRUE, selection, token, byteCount))
        .join();
  }

  /** Returns the live {@code files} of {@code version} with exactly the selected statistics. */
  List<DataFile> completeFiles(long version, List<DataFile> files, StatisticsSelection selection) {
    return getEngine()
        .runAtVersion(version, state -> state.files().completeFiles(files, selection))
        .join()
        .stream()
        .map(selection::projectFile)
        .toList();
  }

  long readTimestampMs(long version) {
    return readPage(version - 1, version).get(0).getTimestampMs();
  }

  /**
   * Returns the entries of a range of versions, or only the first ones if a replay is too costly.
   * Returns none after an expired version, whose entries may be redacted.
   */
  List<Entry> readEntries(long afterVersion, long throughVersion) {
    List<Entry> entries = new ArrayList<>();
    long entryCount = throughVersion - afterVersion;
    if (entryCount > MAX_REPLAYED_ENTRY_COUNT || afterVersion < getRetainedVersion()) {
      return entries;
    }
    long fileCount = 0;
    while (entries.size() < entryCount) {
      for (TimestampedEntry entry : readPage(afterVersion + entries.size(), throughVersion)) {
        if (fileCount > MAX_REPLAYED_FILE_COUNT) {
          return entries;
        }
        entries.add(entry.getEntry());
        fileCount += countChangedFiles(entry.getEntry());
      }
    }
    return entries;
  }

  /**
   * Starts to read the entries since the published export from the log's packs. A new server would
   * otherwise search the whole log for the first of them, and then request each object.
   */
  void prefetchUnpublishedEntries(TableState head) {
    ExportReference export = Exports.getExport(head.getHeader().getExportsList(), icebergFormat);
    if (export.hasRoot()) {
      // Most log objects hold at least one entry.
      long firstSequence = head.getSequence() - (head.getVersion() - export.getVersion());
      getEngine().getLog().prefetchPacks(Math.max(1, firstSequence), head.getSequence());
    }
  }

  /** Returns whether a result of {@link #readEntries} has {@code entryCount} entries to replay. */
  static boolean isReplayable(List<Entry> entries, long entryCount) {
    return entries.size() == entryCount && countChangedFiles(entries) <= MAX_REPLAYED_FILE_COUNT;
  }

  Iterable<DataFile> loadFiles(FileSet files) {
    return Iterables.concat(FileSets.loadFiles(files, getEngine().getParts(), part -> true).join());
  }

  private List<TimestampedEntry> readPage(long afterVersion, long throughVersion) {
    ChangesRequest request =
        ChangesRequest.newBuilder()
            .setAfterVersion(afterVersion)
            .setThroughVersion(throughVersion)
            .build();
    return getEngine().readChanges(request).join().getEntriesList();
  }
}
