package io.tablelog.sequencer;

import com.google.common.collect.Streams;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.parquet.store.FileStores;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Takes the deleted keys out of a table's delete markers, for a purge. A marker of the current key
 * keeps its effect until it expires, with a digest instead of its key. Any other marker is removed.
 */
public final class MarkerEraser {
  private static final int MAX_MERGED_ROW_COUNT = 1 << 20;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Table table;
  private final FileStores fileStores;

  public MarkerEraser(Table table, FileStores fileStores) {
    this.table = table;
    this.fileStores = fileStores;
  }

  /** Returns the number of files that it has removed. */
  public int eraseKeys() {
    if (table.getSnapshot().getDeletedRowCount() == 0 || listFiles(table.getSnapshot()).isEmpty()) {
      return 0;
    }
    for (int attemptCount = 1; ; attemptCount++) {
      try (Transaction transaction = table.beginTransaction(MarkerCopier.getLeaseTimeout(table))) {
        return replaceFiles(transaction);
      } catch (CommitConflictException conflict) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
    }
  }

  private int replaceFiles(Transaction transaction) {
    // This makes the transaction a compaction. The list of all files may be too long for one scan.
    var unused = transaction.scanFilesForCompaction(Predicates.alwaysFalse());
    List<DataFile> files = listFiles(table.getSnapshotAt(transaction.getSnapshot().getVersion()));
    TableDefinition definition = transaction.getDefinition();
    MarkerCopier copier = new MarkerCopier(transaction, table.getObjectStore(), fileStores);
    MarkerTimes times = new MarkerTimes(table.getObjectStore());
    times.prefetchTimes(files);
    Instant now = table.getClock().instant();
    Function<DataFile, Instant> getDeletionTime = file -> times.resolveDeletionTime(file, now);
    ToLongFunction<Instant> ageWindows =
        MarkerCopier.loadAgeWindows(table.getObjectStore(), definition);
    files.stream()
        .filter(file -> hasEffect(file, definition))
        .collect(Collectors.groupingBy(getDeletionTime.andThen(ageWindows::applyAsLong)))
        .values()
        .stream()
        .flatMap(
            window ->
                FileGroups.splitByWeight(
                    window, DataFile::getPhysicalRowCount, MAX_MERGED_ROW_COUNT)
                    .stream())
        .forEach(inputs -> copier.copyDigests(inputs, getDeletionTime));
    transaction.removeFiles(files.stream().filter(file -> !hasEffect(file, definition)).toList());
    copier.commitCopies();
    return files.size();
  }

  private static List<DataFile> listFiles(Snapshot snapshot) {
    return Streams.stream(snapshot.iterateFiles(Predicates.alwaysTrue()))
        .filter(MarkerFiles::isMarkerFile)
        .filter(
            file -> !MarkerFiles.holdsDigests(file) || !hasEffect(file, snapshot.getDefinition()))
        .map(file -> DataFile.fromBytes(file.toBytes()))
        .toList();
  }

  private static boolean hasEffect(DataFile file, TableDefinition definition) {
    return definition
        .findPrimaryKey()
        .filter(key -> MarkerFiles.holdsMarkersOf(file, key))
        .isPresent();
  }
}
