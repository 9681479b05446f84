package io.tablelog.client.internal.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.client.internal.support.Blocking.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.checkpoint.Manifests;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.format.Retention;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.format.VersionBounds;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.log.RetentionObjects;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Advances a replica to one state of its source. It copies what the log objects use, then reserves
 * their sequences, creates them, and publishes the last. So it may fail, pause or run twice at any
 * point, and needs no pin to be correct.
 */
public final class CopyPass {
  private static final int LOG_CONCURRENCY = 64;
  private static final int MAX_CHUNK_OBJECT_COUNT = 1024;
  private static final long MAX_CHUNK_BYTE_COUNT = 32 << 20;
  private static final int PAGE_BYTE_COUNT = 4 << 20;

  private record StoredLogFile(LogFile file, byte[] bytes) {}

  private final TableEngine source;
  private final TableState head;
  private final Replica replica;
  private final ObjectStore target;
  private final ReplicaState start;
  private final ObjectCopier copier;

  /** Whether to copy the live files, because the source may have deleted some that entries add. */
  private final boolean copiesSnapshot;

  private CheckpointReference copiedCheckpoint = CheckpointReference.getDefaultInstance();
  private long copiedChecksum;

  /** {@code head} must have been read after {@code start}. */
  public CopyPass(
      TableEngine source,
      TableState head,
      Replica replica,
      ReplicaState start,
      ObjectCopier copier) {
    this.source = source;
    this.head = head;
    this.replica = replica;
    this.target = replica.getStore();
    this.start = start;
    this.copier = copier;
    this.copiedChecksum = start.getPublishedChecksum();
    this.copiesSnapshot =
        start.getPublishedSequence() == 0
            || head.getHeader().getRetention().getVersion() > start.getPublishedVersion();
  }

  /** Throws {@link IllegalArgumentException} if a replica cannot hold the table of {@code head}. */
  public static void requireSupportedTable(
      String name, TableEngine source, TableState head, boolean checksFiles) {
    TableFormats.requireVersion2(head.getHeader().getFormat(), name, "A backup");
    TableFormats.requireWritable(head.getHeader().getFormat());
    checkArgument(
        !retainsMigratedTable(source, head.getHeader()),
        "Cannot back up table %s: backups do not support migrated or adopted tables, or their successors until cleanup has expired them",
        name);
    if (checksFiles && head.getHeader().getImportLocationsCount() > 0) {
      visitFiles(head.files(), CopyPass::requireOwnedFile);
    }
  }

  /** The cleanup of a promoted replica would delete the adopted files that its source retains. */
  private static boolean retainsMigratedTable(TableEngine source, TableHeader header) {
    if (header.getSourcesCount() == 0) {
      return false;
    }
    long incarnation = header.getSources(header.getSourcesCount() - 1).getIncarnation();
    long oldestVersion = header.getRetention().getVersion();
    if (oldestVersion <= incarnation) {
      return true;
    }
    // A restore can have brought the migrated table back in any later incarnation.
    for (TableHeader last = header; ; ) {
      if (MigrationSources.findSource(last).isPresent()) {
        return true;
      }
      long earlierVersion = (last.hasDefinition() ? last.getIncarnation() : last.getVersion()) - 1;
      if (earlierVersion < oldestVersion) {
        return false;
      }
      last =
          awaitResult(
              source.runAtVersion(earlierVersion, table -> completedFuture(table.header())));
    }
  }

  /** Throws {@link IllegalStateException} unless the source's log continues the replica's. */
  public static void requireSameLog(
      TableEngine source, TableState head, Replica replica, ReplicaState state) {
    long sequence = state.getPublishedSequence();
    checkState(
        sequence == 0
            || (sequence <= head.getSequence()
                && awaitResult(source.getLog().readFile(sequence)).checksum()
                    == state.getPublishedChecksum()),
        "The replica %s has a log object with sequence=%s that %s lacks, so it is a copy of another table, or its source has lost commits",
        replica.getLocation(),
        sequence,
        source.getStore().getLocation(""));
  }

  /**
   * Returns the replica's new state.
   *
   * @param findBounds reads the source's bounds of the earlier tables of a name, unless it cannot
   *     read a catalog
   */
  public ReplicaState copyChanges(
      String sourceWarehouse, Function<String, Optional<VersionBounds>> findBounds) {
    requireSameLog(source, head, replica, start);
    if (head.getSequence() == start.getPublishedSequence()) {
      return start;
    }
    requireSupportedTable(start.getTableName(), source, head, copiesSnapshot);
    Retention oldest = start.getOldestCopied();
    Baseline copiedBaseline = Baseline.getDefaultInstance();
    if (copiesSnapshot) {
      oldest = copySnapshot();
    } else {
      LogFile published = awaitResult(source.getLog().readFile(start.getPublishedSequence()));
      copiedCheckpoint = published.body().getCheckpoint();
      copiedBaseline = published.body().getBaseline();
    }
    Baseline baseline = head.getHeader().getErasure().getBaseline();
    if (!baseline.equals(copiedBaseline)) {
      copyBaseline(baseline);
    }
    ReplicaState state = start;
    long copiedSequence = start.getPublishedSequence();
    String name = start.getTableName();
    boolean hasCurrentPredecessor =
        start.hasPredecessorVersion()
            && start.getPredecessorVersion() != NameSuccession.UNKNOWN_VERSION;
    while (copiedSequence < head.getSequence()) {
      List<StoredLogFile> chunk = readChunk(copiedSequence);
      LogFile last = chunk.get(chunk.size() - 1).file();
      copiedSequence = last.getSequence();
      for (StoredLogFile object : chunk) {
        copyDependencies(object.file(), oldest);
        for (Entry entry : object.file().getEntries()) {
          name = entry.hasNaming() ? resolveName(entry.getNaming()) : name;
          hasCurrentPredecessor &= !entry.hasNaming();
        }
      }
      copier.awaitCopies();
      createLogObjects(chunk, baseline);
      // An earlier object names a baseline that the source may have deleted.
      if (copiedSequence == head.getSequence()
          || (!copiesSnapshot && last.body().getBaseline().equals(baseline))) {
        String publishedName =
            copiedSequence == head.getSequence() ? resolveName(head.getHeader().getNaming()) : name;
        Optional<VersionBounds> bounds =
            hasCurrentPredecessor
                ? Optional.of(
                    VersionBounds.newBuilder()
                        .setPredecessorVersion(start.getPredecessorVersion())
                        .addAllInheritedBounds(start.getInheritedBoundsList())
                        .build())
                : findBounds.apply(publishedName);
        state = publishSequence(last, oldest, sourceWarehouse, publishedName, bounds);
      }
    }
    return state;
  }

  /** Copies the stored retention, of which each object only increases it. */
  private static void copyRetention(ObjectStore source, ObjectStore target) {
    for (ObjectInfo object :
        awaitResult(source.listObjects(RetentionObjects.KEY_PREFIX, "")).objects()) {
      Optional<StoredObject> stored = awaitResult(source.getObject(object.key()));
      if (stored.isPresent()) {
        var unused = awaitResult(target.createIfAbsent(object.key(), stored.get().bytes()));
      }
    }
  }

  /** Copies the files of one version, and returns the retention that starts there. */
  private Retention copySnapshot() {
    Set<String> vectorKeys = new HashSet<>();
    // An undrop needs the version before the drop.
    boolean isUndroppable =
        !head.getHeader().hasDefinition()
            && head.getHeader().getRetention().getVersion() < head.getVersion();
    long version = head.getVersion() - (isUndroppable ? 1 : 0);
    FileIndex files =
        isUndroppable
            ? awaitResult(source.runAtVersion(version, last -> completedFuture(last.files())))
            : head.files();
    visitFiles(files, file -> startFile(file, vectorKeys, /* mayExist= */ true));
    copier.awaitCopies();
    copyRetention(source.getStore(), target);
    long sequence =
        awaitResult(LogSearch.findVersion(source.getLog(), head.getSequence(), version));
    if (sequence > 1) {
      copyCheckpoint(awaitResult(source.getLog().readFile(sequence - 1)).body().getCheckpoint());
    }
    return Retention.newBuilder().setVersion(version).setSequence(sequence).build();
  }

  private static void visitFiles(FileIndex files, Consumer<DataFile> visitor) {
    ByteString token = ByteString.EMPTY;
    do {
      FilePage page =
          awaitResult(
              files.scanFiles(
                  BoundPredicate.ALWAYS_TRUE, StatisticsSelection.NONE, token, PAGE_BYTE_COUNT));
      page.files().forEach(visitor);
      token = page.resumeToken();
    } while (!token.isEmpty());
  }

  private static void requireOwnedFile(DataFile file) {
    checkArgument(
        file.findUpload() != null,
        "Cannot back up the imported file %s: backups hold only files that the table has written. Rewrite the imported files, and start a new backup",
        file.getPhysicalPath());
  }

  /** Starts to copy the objects of {@code file} that are not in {@code copiedKeys}. */
  private void startFile(DataFile file, Set<String> copiedKeys, boolean mayExist) {
    requireOwnedFile(file);
    if (!copiedKeys.contains(file.getPhysicalPath())) {
      copier.startFile(file.getPhysicalPath(), file.getByteCount(), /* isExact= */ true, mayExist);
    }
    for (DeletionVector.Part part : file.listVectorParts()) {
      if (copiedKeys.add(part.path())) {
        copier.startFile(
            part.path(), part.offset() + part.byteCount(), /* isExact= */ false, mayExist);
      }
    }
  }

  private void copyBaseline(Baseline baseline) {
    if (baseline.hasManifest()) {
      awaitResult(Baselines.readManifest(baseline.getManifest(), source.getParts()))
          .getFiles()
          .getPartsList()
          .forEach(part -> copier.startPart(part, /* mayExist= */ true));
      copier.startPart(baseline.getManifest(), /* mayExist= */ true);
    }
  }

  /**
   * Copies what the source has of a checkpoint. Erasure deletes superseded ones even under a pin,
   * and a reader replaces a damaged one from the baseline and the log.
   */
  private void copyCheckpoint(CheckpointReference checkpoint) {
    if (!checkpoint.hasManifest() || checkpoint.getSequence() <= copiedCheckpoint.getSequence()) {
      return;
    }
    Optional<CheckpointManifest> manifest = findManifest(source.getStore(), checkpoint);
    if (manifest.isEmpty()) {
      return;
    }
    // A manifest is stored after its parts.
    Set<String> copiedKeys =
        new HashSet<>(
            findManifest(target, copiedCheckpoint).map(Manifests::listPartKeys).orElse(List.of()));
    Manifests.listPartKeys(manifest.get()).stream()
        .filter(copiedKeys::add)
        .forEach(key -> copier.startOptionalObject(key, /* mayExist= */ copiesSnapshot));
    copier.awaitCopies();
    copier.startOptionalObject(checkpoint.getManifest().getKey(), /* mayExist= */ false);
    copier.awaitCopies();
    copiedCheckpoint = checkpoint;
  }

  private static Optional<CheckpointManifest> findManifest(
      ObjectStore store, CheckpointReference checkpoint) {
    return checkpoint.hasManifest()
        ? awaitResult(store.getObject(checkpoint.getManifest().getKey()))
            .flatMap(object -> Manifests.parseManifest(object.bytes()))
        : Optional.empty();
  }

  private List<StoredLogFile> readChunk(long afterSequence) {
    List<StoredLogFile> chunk = new ArrayList<>();
    long byteCount = 0;
    while (afterSequence + chunk.size() < head.getSequence()
        && chunk.size() < MAX_CHUNK_OBJECT_COUNT
        && byteCount < MAX_CHUNK_BYTE_COUNT) {
      long first = afterSequence + chunk.size() + 1;
      long end = Math.min(first + LOG_CONCURRENCY, head.getSequence() + 1);
      for (StoredLogFile object :
          awaitResult(
              Futures.collectResults(
                  LongStream.range(first, end)
                      .mapToObj(
                          sequence ->
                              readLogFile(source.getStore(), LogFile.getKey(sequence), sequence))
                      .toList()))) {
        if (object.file().body().getPreviousChecksum() != copiedChecksum) {
          throw new CorruptLogException(
              object.file().getSequence(), "was written after another predecessor");
        }
        requireCoveredRedaction(object.file(), head.getHeader().getErasure().getBaseline());
        copiedChecksum = object.file().checksum();
        byteCount += object.bytes().length;
        chunk.add(object);
      }
    }
    return chunk;
  }

  private static CompletableFuture<StoredLogFile> readLogFile(
      ObjectStore store, String key, long sequence) {
    return store
        .getObject(key)
        .thenApply(
            found -> {
              byte[] bytes =
                  found
                      .orElseThrow(() -> CorruptLogException.createForMissingObject(sequence))
                      .bytes();
              return new StoredLogFile(LogFile.decodeBytes(sequence, bytes), bytes);
            });
  }

  /** A redacted object is usable only with a baseline, which may be newer than the head. */
  private static void requireCoveredRedaction(LogFile file, Baseline baseline) {
    if (file.body().hasRedaction() && file.getSequence() > baseline.getSequence()) {
      throw new RedactedLogException(file.getSequence());
    }
  }

  private void copyDependencies(LogFile file, Retention oldest) {
    for (PartReference part : LogRedaction.listStagedParts(file)) {
      if (file.body().hasRedaction()) {
        // The redacted copy of a list that the source had already lost is absent.
        copier.startOptionalObject(part.getKey(), copiesSnapshot);
      } else {
        copier.startPart(part, copiesSnapshot);
      }
    }
    if (file.getSequence() >= oldest.getSequence()) {
      copyCheckpoint(file.body().getCheckpoint());
    }
    if (!copiesSnapshot) {
      file.getEntries().stream().map(Entry::getData).forEach(this::copyAddedFiles);
      if (file.body().getRecordsList().contains(RetentionObjects.BARRIER)) {
        copyRetention(source.getStore(), target);
      }
    }
  }

  private void copyAddedFiles(DataChange change) {
    Set<String> copiedKeys = new HashSet<>();
    if (change.getReplacedFileCount() > 0) {
      // The previous version has these objects.
      loadFiles(change.getRemoved()).forEach(file -> copiedKeys.addAll(file.listObjectPaths()));
    }
    boolean mayExist = change.getKind() == DataChange.Kind.RESTORE;
    loadFiles(change.getAdded()).forEach(file -> startFile(file, copiedKeys, mayExist));
  }

  private Iterable<DataFile> loadFiles(FileSet files) {
    return Iterables.concat(
        awaitResult(FileSets.loadFiles(files, source.getParts(), part -> true)));
  }

  /** A promotion occupies all reserved sequences, so a late create cannot extend its log. */
  private void createLogObjects(List<StoredLogFile> chunk, Baseline baseline) {
    long lastSequence = chunk.get(chunk.size() - 1).file().getSequence();
    var unusedState =
        replica.updateState(
            state ->
                state.toBuilder()
                    .setReservedSequence(Math.max(state.getReservedSequence(), lastSequence))
                    .build());
    var unusedResults =
        awaitResult(
            Futures.mapConcurrently(
                chunk, LOG_CONCURRENCY, object -> createLogObject(object, baseline)));
  }

  private CompletableFuture<Void> createLogObject(StoredLogFile object, Baseline baseline) {
    long sequence = object.file().getSequence();
    String key = Replica.getLogKey(sequence);
    return target
        .createIfAbsent(key, object.bytes())
        .thenCompose(
            result ->
                result == CreateResult.CREATED
                    ? completedFuture(null)
                    : readLogFile(target, key, sequence)
                        .thenAccept(
                            existing -> {
                              checkState(
                                  existing.file().checksum() == object.file().checksum(),
                                  "%s differs from the source's object; the replica has been promoted, or is a copy of another table",
                                  target.getLocation(key));
                              requireCoveredRedaction(existing.file(), baseline);
                            }));
  }

  private String resolveName(TableNaming naming) {
    return TableNames.resolveNaming(replica.directory(), naming).getName();
  }

  private ReplicaState publishSequence(
      LogFile last,
      Retention oldest,
      String sourceWarehouse,
      String name,
      Optional<VersionBounds> bounds) {
    ReplicaState.Builder bound = ReplicaState.newBuilder();
    bounds.ifPresent(
        found ->
            bound
                .setPredecessorVersion(found.getPredecessorVersion())
                .addAllInheritedBounds(found.getInheritedBoundsList()));
    return replica.updateState(
        state ->
            state.getPublishedSequence() >= last.getSequence()
                ? state
                : state.toBuilder()
                    .setSourceWarehouse(sourceWarehouse)
                    .setTableName(name)
                    .clearPredecessorVersion()
                    .clearInheritedBounds()
                    .mergeFrom(bound.build())
                    .setPublishedSequence(last.getSequence())
                    .setPublishedChecksum(last.checksum())
                    .setPublishedVersion(last.body().getVersion())
                    .setOldestCopied(
                        oldest.getVersion() > state.getOldestCopied().getVersion()
                            ? oldest
                            : state.getOldestCopied())
                    .build());
  }
}
