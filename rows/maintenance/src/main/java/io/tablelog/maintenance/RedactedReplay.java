package io.tablelog.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.client.TablelogException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.LogPosition;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import io.tablelog.parquet.store.Transfers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Replays a log without its baseline, up to the oldest retained version. A redacted object keeps a
 * file's counts, attributes and content hash, so the replay yields exactly the live files, of which
 * some lack their descriptions. It holds all of them in memory. Not thread-safe.
 */
final class RedactedReplay {
  /** The source and the definition after a step of a migration. */
  record MigratedState(MigrationSource source, TableDefinition definition) {}

  private final LogReader log;
  private final PartStore parts;
  private final LogObject head;

  /** The live files by content hash. */
  private final Map<Long, DataFile> files = new HashMap<>();

  private final Set<Long> redactedHashes = new HashSet<>();
  private final DefinitionHistory definitions = new DefinitionHistory();
  private @Nullable MigratedState migratedState;
  private ControlState control = ControlState.EMPTY;
  private LogPosition position;
  private long horizonSequence;
  private boolean matchesDigests;

  /** A lost staged list of the current incarnation. */
  private @Nullable DamagedPartException damage;

  RedactedReplay(LogReader log, PartStore parts, LogObject head) {
    this.log = log;
    this.parts = parts;
    this.head = head;
    this.position = TableState.createEmpty(parts).position();
  }

  /**
   * Replays up to the oldest retained version, and further while a lease is open whose predicate
   * has been redacted.
   */
  void replayToOldestState() {
    horizonSequence = findHorizon();
    Transfers.awaitResult(log.visitRange(1, head.getSequence(), this::applyObject));
    if (damage != null) {
      throw new TablelogException(
          "The baseline cannot be rebuilt without a staged file list; restore it from a backup. "
              + damage.getMessage(),
          damage);
    }
    if (!matchesDigests) {
      throw new TablelogException(
          "The baseline cannot be rebuilt, because only it held the predicate of a lease that is still open; restore it from a backup",
          null);
    }
  }

  boolean skipsRetainedVersions() {
    return position.sequence() > horizonSequence;
  }

  /** Returns the definitions of the replayed incarnation, newest first. */
  List<TableDefinition> listDefinitions() {
    return definitions.listDefinitions();
  }

  /** Returns the definition at the time of each import, by its location. */
  Map<String, TableDefinition> getImports() {
    return definitions.getImports();
  }

  /** Returns the state after the last replayed step of a migration. */
  Optional<MigratedState> findMigratedState() {
    return Optional.ofNullable(migratedState);
  }

  /** Returns the live files that still lack their descriptions. */
  List<DataFile> listRedactedFiles() {
    return List.copyOf(Maps.filterKeys(files, redactedHashes::contains).values());
  }

  /** Gives {@code description} to the redacted live file that has its content hash, if any. */
  synchronized void acceptDescription(DataFile description) {
    long hash = FileRedaction.getContentHash(description);
    if (redactedHashes.remove(hash)) {
      files.computeIfPresent(
          hash, (unused, file) -> description.withAttributes(file.getAttributes()));
    }
  }

  /** Accepts the descriptions in the entries after the replayed ones. */
  void acceptLaterDescriptions() {
    Transfers.awaitResult(
        log.visitRange(
            position.sequence() + 1,
            head.getSequence(),
            object ->
                object.body().hasRedaction()
                    ? completedFuture(true)
                    : Futures.mapConcurrently(
                            object.getEntries(),
                            1,
                            entry ->
                                loadFiles(entry.getData().getRemoved())
                                    .thenAccept(
                                        removed -> removed.forEach(this::acceptDescription)))
                        .thenApply(unused -> true)));
  }

  /** Returns the replayed state, without batches. */
  TableState createState() {
    FileSet added = FileSets.createInline(FileList.of(files.values().stream().sorted().toList()));
    TableState empty = TableState.createEmpty(parts);
    return new TableState(
        position,
        control,
        empty
            .files()
            .applyChange(control.getHeader().getVersion(), added, FileSet.getDefaultInstance()),
        empty.base(),
        empty.tail());
  }

  /** Returns the last log object that no retained version precedes. */
  private long findHorizon() {
    Baseline baseline = head.getBaseline();
    AtomicLong oldestVersion = new AtomicLong(baseline.getVersion());
    Transfers.awaitResult(
        log.visitRange(
            baseline.getSequence() + 1,
            head.getSequence(),
            object -> {
              for (LogRecord record : object.body().getRecordsList()) {
                oldestVersion.accumulateAndGet(record.getRetain().getVersion(), Math::max);
                oldestVersion.accumulateAndGet(
                    record.getPromote().getOldestCopied().getVersion(), Math::max);
              }
              return completedFuture(true);
            }));
    return Transfers.awaitResult(
            LogSearch.findVersion(log, head.getSequence(), oldestVersion.get() + 1))
        - 1;
  }

  private CompletableFuture<Boolean> applyObject(LogFile object) {
    control = StateTransition.replayWithoutDigests(control, position.checksum(), object);
    position = LogPosition.of(object);
    recordMigratedState(control.getHeader());
    matchesDigests =
        object.getSequence() >= horizonSequence && control.matchesDigests(object.body());
    return Futures.mapConcurrently(
            object.getEntries(), 1, entry -> applyEntry(entry, object.body().hasRedaction()))
        .thenApply(unused -> !matchesDigests);
  }

  private void recordMigratedState(TableHeader header) {
    MigrationSource source = Iterables.getLast(header.getSourcesList(), null);
    if (source != null
        && header.hasDefinition()
        && (migratedState == null || !migratedState.source().equals(source))) {
      migratedState =
          new MigratedState(source, TableDefinitionCodec.decodeDefinition(header.getDefinition()));
    }
  }

  private CompletableFuture<Void> applyEntry(Entry entry, boolean isRedacted) {
    definitions.applyEntry(entry);
    if (entry.hasDrop()) {
      files.clear();
      redactedHashes.clear();
      damage = null;
    }
    return Futures.recoverFailure(
        loadFiles(entry.getData().getAdded())
            .thenAcceptBoth(
                loadFiles(entry.getData().getRemoved()),
                (added, removed) -> applyChange(added, removed, isRedacted)),
        DamagedPartException.class,
        lostList -> {
          damage = lostList;
          return completedFuture(null);
        });
  }

  private void applyChange(
      Iterable<DataFile> added, Iterable<DataFile> removed, boolean isRedacted) {
    Set<Long> addedHashes = new HashSet<>();
    for (DataFile file : added) {
      long hash = FileRedaction.getContentHash(file);
      addedHashes.add(hash);
      DataFile previous = file.inheritsStatistics() ? files.get(hash) : null;
      if (previous != null && !redactedHashes.contains(hash)) {
        files.put(hash, previous.withAttributes(file.getAttributes()));
        continue;
      }
      // The copy does not keep the file's list reachable.
      files.put(hash, DataFile.fromBytes(file.toBytes()));
      if (isRedacted || previous != null) {
        redactedHashes.add(hash);
      } else {
        redactedHashes.remove(hash);
      }
    }
    for (DataFile file : removed) {
      long hash = FileRedaction.getContentHash(file);
      if (!addedHashes.contains(hash)) {
        files.remove(hash);
        redactedHashes.remove(hash);
      }
    }
  }

  private CompletableFuture<Iterable<DataFile>> loadFiles(FileSet set) {
    return FileSets.loadFiles(set, parts, part -> true).thenApply(Iterables::concat);
  }
}
