package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.TablelogException;
import io.tablelog.core.catalog.EntryRepair;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.LogGaps;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.ReplicaGuardException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableState;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks a table's log for gaps, writes its hint, replaces a damaged baseline, and corrects its
 * entry in the catalog. It works on a table that cannot be opened, always commits without a server,
 * and changes no row. It may be killed and run again at any time.
 */
public final class TableRepair {
  private static final int MAX_NAMED_OBJECT_COUNT = 20;
  private static final int CACHE_BYTE_COUNT = 32 << 20;

  private final Scheduler scheduler = SystemScheduler.getInstance();
  private final Catalog catalog;
  private final ObjectStore warehouse;
  private final String name;
  private final ObjectStore store;
  private final LogReader log;
  private final PartStore parts;
  private Map<String, String> environment = System.getenv();
  private ZoneId importTimeZone = ZoneOffset.UTC;

  /** Prepares the repair of the table {@code tableName}, which may have been dropped. */
  public TableRepair(Catalog catalog, String tableName) {
    this.catalog = catalog;
    this.warehouse = catalog.getObjectStore();
    this.name = catalog.resolveDirectory(tableName);
    this.store =
        new PrefixedObjectStore(HedgingObjectStore.createUnordered(warehouse, scheduler), name);
    this.log = new LogReader(name, store, new LogCache(CACHE_BYTE_COUNT));
    this.parts = new PartStore(store, new PartCache(CACHE_BYTE_COUNT), scheduler);
  }

  /** Sets the {@code AWS_*} variables for imported files. The default is the process's. */
  @CanIgnoreReturnValue
  public TableRepair setEnvironment(Map<String, String> environment) {
    this.environment = Map.copyOf(environment);
    return this;
  }

  /** Sets the time zone with which files were imported. The default is UTC. */
  @CanIgnoreReturnValue
  public TableRepair setImportTimeZone(ZoneId importTimeZone) {
    this.importTimeZone = importTimeZone;
    return this;
  }

  /**
   * Runs the repair.
   *
   * @throws IllegalArgumentException if the table has no log
   * @throws TablelogException if damage remains; the message names the remedy
   */
  public RepairResult runRepair() {
    requireAdminRight();
    try {
      LogObject head = Transfers.awaitResult(log.readFile(checkLog())).body();
      boolean isDamaged = isDamaged(head.getBaseline());
      long filesWithoutStatisticsCount =
          isDamaged && !repairFromCheckpoint() ? repairFromFooters(head) : 0;
      repairCatalogEntry();
      return new RepairResult(
          head.getVersion(), head.getSequence(), isDamaged, filesWithoutStatisticsCount);
    } catch (DamagedPartException | CorruptLogException damage) {
      throw new TablelogException(
          "Cannot repair table %s: %s".formatted(name, damage.getMessage()), damage);
    } catch (StorageException | ServiceException failure) {
      throw StorageFailures.translateFailure(failure);
    }
  }

  /**
   * Accepts the loss of the log objects between the last stored one and the hint, which keeps the
   * table from opening. Returns false, and changes nothing, if the hint is not beyond the log.
   */
  public boolean acceptLogTruncation() {
    try {
      return lowerHint();
    } catch (StorageException | ServiceException failure) {
      throw StorageFailures.translateFailure(failure);
    }
  }

  private boolean lowerHint() {
    long hintedSequence = Transfers.awaitResult(LogHint.readHint(store));
    long headSequence = Transfers.awaitResult(LogHint.listHighestSequence(store, 0));
    if (hintedSequence <= headSequence || findReplicaGuard().isPresent()) {
      return false;
    }
    requireAdminRight();
    Transfers.awaitResult(LogHint.writeHint(store, headSequence));
    return true;
  }

  private void requireAdminRight() {
    Transfers.awaitResult(catalog.getAsync().requireAdminRight(name));
  }

  private Optional<ReplicaGuardException> findReplicaGuard() {
    try {
      var unused = Transfers.awaitResult(log.findFile(1));
      return Optional.empty();
    } catch (ReplicaGuardException guard) {
      return Optional.of(guard);
    } catch (CorruptLogException damage) {
      // A checkpoint or the baseline may cover the first object.
      return Optional.empty();
    }
  }

  /** Returns the sequence of the last log object. */
  private long checkLog() {
    Optional<ReplicaGuardException> guard = findReplicaGuard();
    if (guard.isPresent()) {
      throw guard.get();
    }
    long hintedSequence = Transfers.awaitResult(LogHint.readHint(store));
    long headSequence = Transfers.awaitResult(LogHint.listHighestSequence(store, 0));
    if (hintedSequence > headSequence) {
      throw new TablelogException(
          "The log of table %s ends at sequence=%d, but its log_hint names sequence=%d. Restore the later log objects from a backup, or accept their loss by deleting %s"
              .formatted(name, headSequence, hintedSequence, store.getLocation("log_hint")),
          null);
    }
    checkArgument(headSequence > 0, "Table %s does not exist", name);
    // With this hint, no process takes a gap for the end of the log.
    Transfers.awaitResult(LogHint.writeHint(store, headSequence));
    List<Long> missing =
        Transfers.awaitResult(LogGaps.findMissingSequences(store, MAX_NAMED_OBJECT_COUNT));
    if (!missing.isEmpty()) {
      throw new TablelogException(
          "The log of table %s lacks objects, the first of which are %s. Restore them from a backup, and run `tablelog repair` again"
              .formatted(name, Lists.transform(missing, LogFile::getKey)),
          null);
    }
    return headSequence;
  }

  private void repairCatalogEntry() {
    EnginePool engines = createEngines();
    try {
      Transfers.awaitResult(new EntryRepair(engines.getCatalogLog(), engines).repairEntry(name));
    } finally {
      Transfers.awaitResult(engines.shutDown());
    }
  }

  private boolean isDamaged(Baseline baseline) {
    return baseline.hasManifest()
        && Transfers.awaitResult(
            Futures.recoverFailure(
                Baselines.verifyParts(baseline.getManifest(), parts).thenApply(unused -> false),
                DamagedPartException.class,
                damage -> completedFuture(true)));
  }

  private boolean repairFromCheckpoint() {
    EnginePool engines = createEngines();
    try {
      return Transfers.awaitResult(Cleaner.repairBaseline(engines.getEngine(name), engines));
    } catch (RuntimeException failure) {
      if (Throwables.getCausalChain(failure).stream()
          .anyMatch(DamagedPartException.class::isInstance)) {
        return false;
      }
      throw failure;
    } finally {
      Transfers.awaitResult(engines.shutDown());
    }
  }

  /**
   * No lease can be opened before the table loads. So an unpublished baseline is written beside the
   * damaged one, where the next baseline's sweep deletes it. An engine that starts from it
   * publishes a checkpoint and a baseline under the usual rules. Returns the number of files
   * without statistics.
   */
  private long repairFromFooters(LogObject head) {
    Baseline lost = head.getBaseline();
    RedactedReplay replay = new RedactedReplay(log, parts, head);
    replay.replayToOldestState();
    long filesWithoutStatisticsCount;
    try (FileStores fileStores = new FileStores(environment)) {
      filesWithoutStatisticsCount =
          new FileRecovery(replay, store, fileStores, importTimeZone).describeFiles();
    }
    TableState state = replay.createState();
    Baseline rebuilt =
        lost.toBuilder()
            .setSequence(state.getSequence())
            .setVersion(state.getVersion())
            .setFirstCheckpointSequence(
                Math.max(state.getSequence(), lost.getFirstCheckpointSequence()) + 1)
            .setManifest(
                Transfers.awaitResult(Baselines.writeBaseline(state, parts, lost.getLeaseId())))
            .build();
    EnginePool engines = createEngines();
    try {
      TableEngine engine = engines.getEngine(name);
      engine.useRebuiltBaseline(rebuilt, head.getCheckpoint());
      var unused = Transfers.awaitResult(engine.compactCheckpoint(engine));
      if (replay.skipsRetainedVersions()) {
        throw new TablelogException(
            "Table %s is usable again, but its baseline cannot be written yet, because a lease's predicate was lost with it. Run `tablelog repair` again once cleanup has expired the versions before %d"
                .formatted(name, state.getVersion()),
            null);
      }
      if (!Transfers.awaitResult(Cleaner.repairBaseline(engine, engine))) {
        throw new TablelogException(
            "The new baseline of table %s was refused; run `tablelog repair` again".formatted(name),
            null);
      }
      return filesWithoutStatisticsCount;
    } finally {
      Transfers.awaitResult(engines.shutDown());
    }
  }

  private EnginePool createEngines() {
    return new EnginePool(warehouse, scheduler, EngineSettings.createDefault());
  }
}
