package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Maps;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.migration.delta.DeltaSource;
import io.tablelog.migration.iceberg.CatalogEntry;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Fences a table's source, and commits its last state together with the change of ownership. Every
 * step is idempotent.
 */
record Adoption(
    Table table, MigrationSource followed, SourceStorage storage, MigrationOptions options) {
  /**
   * Bounds the attempts beside scheduled runs of migrate, or changes of the source's definition.
   */
  private static final int MAX_ATTEMPT_COUNT = 100;

  MigrationResult adoptSource() {
    if (followed.getPhase() == MigrationSource.Phase.ADOPTED) {
      return finishAdoption(describeAdoption(followed));
    }
    checkArgument(
        followed.getIsInCatalog() != options.catalogProperties.isEmpty(),
        "adopt needs --catalog if and only if the last migrate had it");
    MigrationStep.requireStepRight(table.getSnapshot());
    OwnerMarker marker = new OwnerMarker(storage, followed.getRoot(), table);
    marker.checkAvailable();
    if (followed.getOwnsFiles()) {
      MigrationStep.listImportingTables(table.getCatalog(), followed.getRoot())
          .forEach(this::checkNoFileUnderRoot);
      MigrationStep.findDroppedFiles(table.getCatalog(), followed.getRoot())
          .forEach(
              (reference, path) -> {
                throw new IllegalArgumentException(
                    "an undrop of the table in %s would list its file %s, which cleanup may delete after the adoption. Wait until cleanup has ended that table's retention, or run `tablelog purge %s --retention 0s`, which needs a table without the property retention"
                        .formatted(reference, path, reference));
              });
    }
    // Whatever takes time in proportion to the table, or may be refused, precedes the fence.
    long verifiedVersion =
        retryConflicts(
            () -> {
              CatchUp first = beginCatchUp();
              checkArgument(
                  options.isExternal || !first.getSource().mayBeManaged(),
                  "its first commit does not show an external table, and a metastore deletes a managed table's files when it drops that table. Check that it is external or in no metastore, and give --external");
              var unused = readPositions(first.getSource());
              first.setComparesAllFiles();
              return first.commitChanges(/* verifiesFiles= */ false, () -> {}).version();
            });
    FilePresence.checkAllFiles(
        storage, table.getSnapshotAt(verifiedVersion), followed.getRoot(), options.listener);
    Optional<SourceTable> fenced = fenceSource();
    MigrationResult result;
    try {
      options.listener.reportProgress("Committing the source's last changes", 0, 0);
      result = retryConflicts(() -> commitAdoption(marker));
    } catch (IllegalArgumentException refusal) {
      Snapshot head = table.getSnapshot();
      if (head.findFollowedSource().isEmpty()) {
        return finishAdoption(describeAdoption(MigrationStep.findSource(head).orElseThrow()));
      }
      // The fence must stay if another table has adopted the source.
      marker.checkAvailable();
      throw fenced.isEmpty()
          ? refusal
          : new IllegalArgumentException(
              "%s. The source is fenced; to write to it again, delete %s if it exists, and %s"
                  .formatted(
                      refusal.getMessage(),
                      marker.getLocation(),
                      fenced.get().describeFenceRemoval()),
              refusal);
    } catch (TablelogException | StorageException failure) {
      // The adoption may have committed, so the fence must stay.
      throw fenced.isEmpty()
          ? failure
          : new IllegalStateException(
              "%s. The source is fenced; run adopt again".formatted(failure.getMessage()), failure);
    }
    return finishAdoption(result);
  }

  private void checkNoFileUnderRoot(String tableName, long lastAddingVersion) {
    Table other;
    Snapshot head;
    try {
      other = table.getCatalog().loadTable(tableName);
      head = other.getSnapshot();
    } catch (TableNotFoundException | TableDroppedException dropped) {
      return;
    }
    Predicate<String> isOutsideRoot =
        MigrationStep.createRootFilter(table.getCatalog(), followed.getRoot(), head).negate();
    for (DataFile file : head.iterateFiles(Predicates.alwaysTrue())) {
      String path = file.getPhysicalPath();
      checkArgument(
          isOutsideRoot.test(path),
          "table %s lists its file %s, which cleanup may delete after the adoption. %s the files with `tablelog compact %s --all` and run `tablelog purge %s`, or drop and purge that table",
          tableName,
          path,
          head.findFollowedSource().isPresent() ? "Adopt that table first and copy" : "Copy",
          tableName,
          tableName);
    }
    // A restore would make such a file live again.
    for (DataFile file : iterateEarlierFiles(other, head, lastAddingVersion)) {
      checkArgument(
          isOutsideRoot.test(file.getPhysicalPath()),
          "a retained version of table %s lists its file %s, which cleanup may delete after the adoption. Wait until that version has expired, or run `tablelog purge %s`",
          tableName,
          file.getPhysicalPath(),
          tableName);
    }
  }

  /**
   * Returns the files of the oldest retained version, of those up to {@code lastVersion}, and of
   * restores.
   */
  private static Iterable<DataFile> iterateEarlierFiles(
      Table other, Snapshot head, long lastVersion) {
    long oldestVersion = head.getOldestRetainedVersion();
    if (oldestVersion == head.getVersion()) {
      return List.of();
    }
    Iterable<DataFile> oldestFiles;
    try {
      oldestFiles = other.getSnapshotAt(oldestVersion).iterateFiles(Predicates.alwaysTrue());
    } catch (VersionUnavailableException expired) {
      Snapshot next = other.getSnapshot();
      if (next.getOldestRetainedVersion() == oldestVersion) {
        throw expired;
      }
      return iterateEarlierFiles(other, next, lastVersion);
    }
    return FluentIterable.from(
            other.readChanges(
                oldestVersion, Math.max(oldestVersion, lastVersion), Predicates.alwaysTrue()))
        .append(
            FluentIterable.from(MigrationStep.listRetainedRestores(head))
                .transformAndConcat(
                    version -> other.readChanges(version - 1, version, Predicates.alwaysTrue())))
        .transformAndConcat(Change::addedFiles)
        .append(oldestFiles);
  }

  private MigrationResult commitAdoption(OwnerMarker marker) {
    CatchUp last = beginCatchUp();
    last.setAdoption(readPositions(last.getSource()));
    return last.commitChanges(
        /* verifiesFiles= */ true,
        () -> {
          last.getSource().checkFinalState();
          marker.createMarker();
        });
  }

  private static MigrationResult describeAdoption(MigrationSource adopted) {
    return new MigrationResult(
        adopted.getVersion(), adopted.getSnapshotId(), true, 0, 0, Map.of(), List.of());
  }

  /** A conflict shows that another run has caught up meanwhile. */
  private static <T> T retryConflicts(Supplier<T> attempt) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (CommitConflictException conflict) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
    }
  }

  /** Returns empty if the adoption is forced, and the source cannot be fenced. */
  private Optional<SourceTable> fenceSource() {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      SourceTable source =
          retryConflicts(
              () -> {
                CatchUp catchUp = beginCatchUp();
                catchUp.commitChanges(/* verifiesFiles= */ true, () -> {});
                return catchUp.getSource();
              });
      try {
        if (source.tryFence()) {
          return Optional.of(source);
        }
      } catch (UnsupportedOperationException e) {
        checkArgument(
            options.isForced,
            "it cannot be fenced, because %s. Otherwise stop all of its writers for good, and give --force",
            e.getMessage());
        return Optional.empty();
      }
    }
    throw new IllegalStateException(
        "its definition changed before each of %s attempts to fence it; stop the job that alters it"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  private CatchUp beginCatchUp() {
    Snapshot head = table.getSnapshot();
    return new CatchUp(
        table.getCatalog(),
        table.getName(),
        head,
        MigrationStep.findSource(head).orElseThrow().getLocation(),
        storage,
        options);
  }

  private static List<StreamPosition> readPositions(SourceTable source) {
    Map<String, Long> positions =
        new TreeMap<>(Maps.filterValues(source.readStreamPositions(), number -> number >= 0));
    checkArgument(
        positions.size() <= MigrationSources.MAX_STREAM_POSITION_COUNT,
        "it has %s stream positions, but the limit is %s; expire old ones with delta.setTransactionRetentionDuration or expire_snapshots",
        positions.size(),
        MigrationSources.MAX_STREAM_POSITION_COUNT);
    return positions.entrySet().stream()
        .map(position -> createBatchId(position.getKey(), position.getValue()))
        .map(
            batch ->
                StreamPosition.newBuilder()
                    .setWriterId(batch.writerId())
                    .setBatchNumber(batch.batchNumber())
                    .build())
        .toList();
  }

  private static BatchId createBatchId(String writerId, long batchNumber) {
    try {
      return BatchId.of(writerId, batchNumber);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "its stream '%s' cannot be a writer id (%s); give the job another id, and expire this one with delta.setTransactionRetentionDuration or expire_snapshots"
              .formatted(writerId, e.getMessage()),
          e);
    }
  }

  /** Before the adoption's commit, gc.enabled=false would make the table disown the files. */
  private MigrationResult finishAdoption(MigrationResult result) {
    List<String> warnings = new ArrayList<>(result.warnings());
    MigrationSource adopted = MigrationStep.findSource(table.getSnapshot()).orElseThrow();
    if (adopted.getFormat() == MigrationSource.Format.DELTA
        && !DeltaSource.isFenced(storage, adopted)) {
      try (ExternalStores stores = new ExternalStores(options.environment)) {
        MigrationStep.findLostCommit(table, stores)
            .ifPresent(
                problem -> {
                  throw new IllegalStateException("the adoption has committed. " + problem);
                });
      }
      warnings.add(
          "The log of %s no longer ends with the fence. The table lacks the rows of any commit after version %s"
              .formatted(adopted.getRoot(), adopted.getSnapshotId()));
    }
    if (adopted.getInspectionRevision() < FileChecks.REVISION
        || (adopted.getHasUninspectedFiles() && !options.inspectsSample)) {
      warnings.addAll(
          new AdoptedFileCheck(table, storage, options).checkFiles(adopted.getFormat()));
    }
    if (followed.getIsInCatalog() && !options.catalogProperties.isEmpty()) {
      warnings.addAll(
          new CatalogEntry(followed.getLocation(), options.catalogProperties, options.environment)
              .protectAdoptedTable(followed.getTableId()));
    }
    Map<String, Long> positions = new TreeMap<>();
    MigrationStep.readStreamPositions(table.getSnapshot())
        .forEach(position -> positions.put(position.getWriterId(), position.getBatchNumber()));
    return new MigrationResult(
        result.version(),
        result.sourceSnapshotId(),
        result.duplicate(),
        result.addedFileCount(),
        result.removedFileCount(),
        positions,
        warnings);
  }
}
