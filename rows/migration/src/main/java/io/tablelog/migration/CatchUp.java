package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.parquet.store.Transfers.awaitResult;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.MigrationSource.Phase;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.feed.StoredNames;
import io.tablelog.migration.delta.DeltaSource;
import io.tablelog.migration.iceberg.IcebergSource;
import io.tablelog.migration.source.SourceContext;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.format.FileProfile;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a table, which need not exist, from its head to the current state of its source. */
final class CatchUp {
  private final Catalog catalog;
  private final String name;
  private final SourceStorage storage;
  private final MigrationOptions options;
  private final @Nullable Snapshot head;
  private final @Nullable MigrationSource previous;
  private final SourceTable source;
  private final MigrationSource.Builder next;

  private boolean comparesAllFiles;

  /** {@code head} was read before the source is opened here, so the source is not behind it. */
  CatchUp(
      Catalog catalog,
      String name,
      @Nullable Snapshot head,
      String location,
      SourceStorage storage,
      MigrationOptions options) {
    this.catalog = catalog;
    this.name = name;
    this.head = head;
    this.storage = storage;
    this.options = options;
    previous =
        head == null
            ? null
            : MigrationStep.findSource(head)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "table %s exists, and migrate did not create it".formatted(name)));
    MigrationSource declared = requireNonNullElse(previous, MigrationSource.getDefaultInstance());
    checkArgument(
        declared.getPhase() != Phase.ADOPTED,
        "table %s has adopted its source in version %s",
        name,
        declared.getVersion());
    String timeZone = options.timeZone == null ? declared.getTimeZone() : options.timeZone.getId();
    checkArgument(
        declared.getTimeZone().isEmpty() || declared.getTimeZone().equals(timeZone),
        "an earlier run used the time zone %s, not %s",
        declared.getTimeZone(),
        timeZone);
    Set<String> discarded = new TreeSet<>(options.discardedFeatures);
    discarded.addAll(declared.getDiscardedFeaturesList());
    Set<String> ownComments = new TreeSet<>(declared.getOwnCommentKeysList());
    ownComments.addAll(Sets.filter(options.tableProperties.keySet(), SourceContext::isCommentKey));
    // Release 0.2.0 did not record whether --property had set the table's comment.
    if (head != null
        && declared.getInspectionRevision() == 0
        && head.getDefinition().getProperties().containsKey("comment")) {
      ownComments.add("comment");
    }
    SourceContext context =
        new SourceContext(
            storage,
            previous,
            head == null ? null : head.getDefinition(),
            timeZone.isEmpty() ? null : ZoneId.of(timeZone),
            discarded,
            ownComments,
            options.tableProperties);
    source =
        !options.catalogProperties.isEmpty() || location.matches("(?s).*\\.json(\\.gz)?")
            ? new IcebergSource(context, location, options.catalogProperties)
            : new DeltaSource(context, location);
    next =
        source
            .describeSource()
            .setTimeZone(timeZone)
            .addAllDiscardedFeatures(discarded)
            .addAllOwnCommentKeys(ownComments)
            .setInspectionRevision(FileChecks.REVISION)
            .setPhase(Phase.FOLLOWING);
    if (head == null || declared.getPhase() == Phase.LOADING) {
      OwnerMarker.checkAbsent(storage, next.getRoot());
    } else {
      new OwnerMarker(storage, next.getRoot(), catalog.loadTable(name)).checkAvailable();
    }
    if (head != null) {
      checkSuccessor(head, declared);
    }
  }

  SourceTable getSource() {
    return source;
  }

  /** Makes {@link #commitChanges} independent of the source's history and of earlier runs. */
  void setComparesAllFiles() {
    comparesAllFiles = true;
  }

  /** Makes {@link #commitChanges} adopt the source, which must no longer change. */
  void setAdoption(List<StreamPosition> positions) {
    next.setPhase(Phase.ADOPTED).addAllStreamPositions(positions);
  }

  /**
   * Checks all changes, and then commits them.
   *
   * @param verifiesFiles whether each added file is looked up
   * @param beforeCommit runs after all checks have passed
   */
  MigrationResult commitChanges(boolean verifiesFiles, Runnable beforeCommit) {
    try (FileSpool spool = new FileSpool()) {
      TableDefinition definition = source.getDefinition();
      boolean reassignsNames = false;
      boolean rechecksFiles = false;
      if (head != null) {
        definition = definition.withStoredNamesOf(head.getDefinition());
        reassignsNames =
            (definition.reassignsNamesOf(head.getDefinition())
                    || losesName(head.getDefinition(), definition))
                && StoredNames.hasFileWithoutIds(head);
        rechecksFiles =
            reassignsNames
                || requireNonNull(previous).getInspectionRevision() < FileChecks.REVISION
                // The steps around the fence must be brief, so adopt checks such files before and
                // after them.
                || (previous.getHasUninspectedFiles() && !options.inspectsSample && !verifiesFiles);
      }
      // The statistics of a reassigned name are wrong, whatever the user has declared.
      FileChecks checks =
          new FileChecks(
              storage, definition, next.getFormat(), !options.inspectsSample || reassignsNames);
      List<DataFile> removed = collectChanges(spool, checks, verifiesFiles, rechecksFiles);
      Map<FileProfile.Defect, String> defects = checks.finishChecks();
      definition = checks.addStoredNames();
      next.setHasPortableFooters(
              previous == null || rechecksFiles || previous.getHasPortableFooters())
          .setHasOnlyDeclaredFields(
              previous == null || rechecksFiles || previous.getHasOnlyDeclaredFields())
          .setHasUninspectedFiles(
              previous != null && !rechecksFiles && previous.getHasUninspectedFiles());
      checks.updateGuarantees(next);
      if (defects.keySet().stream().anyMatch(FileProfile.Defect::affectsOnlyFilters)) {
        definition =
            definition.withProperties(Map.of(TableProperties.ICEBERG_SERVER_PLANNING, "true"));
      }
      List<String> warnings =
          Stream.concat(
                  defects.values().stream()
                      .distinct()
                      .sorted()
                      .map(
                          example ->
                              "Iceberg's Java readers are restricted until such files are rewritten: "
                                  + example),
                  checks.streamPartitionWarnings())
              .toList();
      long addedCount = spool.getRemainingCount();
      if (head != null
          && addedCount == 0
          && removed.isEmpty()
          && definition.equals(head.getDefinition())
          && requireNonNull(previous).toBuilder()
              .clearIncarnation()
              .clearVersion()
              .build()
              .equals(next.build())) {
        return new MigrationResult(
            head.getVersion(), next.getSnapshotId(), true, 0, 0, Map.of(), warnings);
      }
      beforeCommit.run();
      return new MigrationResult(
          commitSteps(spool, removed, definition),
          next.getSnapshotId(),
          false,
          addedCount,
          removed.size(),
          Map.of(),
          warnings);
    }
  }

  /**
   * Returns whether {@code later} has no record of a name that {@code earlier} maps to a field.
   * Only an inspection shows whether a file that stays stores it, and then records it.
   */
  private static boolean losesName(TableDefinition earlier, TableDefinition later) {
    Schema schema = earlier.getSchema();
    return schema.getFieldsById().keySet().stream()
        .filter(fieldId -> later.getSchema().findField(fieldId).isEmpty())
        .filter(
            fieldId ->
                schema.getParentId(fieldId) == Schema.ROOT_ID
                    || later.getSchema().findField(schema.getParentId(fieldId)).isPresent())
        .anyMatch(
            fieldId ->
                earlier.getImportedNames(fieldId).stream()
                    .anyMatch(
                        storedName ->
                            later
                                .findImportedFieldId(schema.getParentId(fieldId), storedName)
                                .isEmpty()));
  }

  /**
   * Adds the new files to {@code spool}, and returns those to remove.
   *
   * @param rechecksFiles whether the files that stay are checked too, and replaced if need be
   */
  private List<DataFile> collectChanges(
      FileSpool spool, FileChecks checks, boolean verifiesFiles, boolean rechecksFiles) {
    FileDifference difference = new FileDifference(source, head, options.listener);
    String rootPrefix = next.getRoot() + "/";
    Set<String> unownedDirectories = ConcurrentHashMap.newKeySet();
    Consumer<SourceFile> additions =
        file -> {
          if (!file.file().getPath().startsWith(rootPrefix)) {
            OwnerMarker.checkAncestors(storage, file.file().getPath(), unownedDirectories);
          }
          SourceFile checked = checks.checkFile(file);
          if (verifiesFiles) {
            storage.checkSize(file.file().getPath(), file.file().getByteCount());
          }
          spool.addFile(checked);
        };
    List<DataFile> removed =
        Collections.synchronizedList(
            new ArrayList<>(
                comparesAllFiles
                    ? difference.compareAllFiles(additions)
                    : difference.compareFiles(additions)));
    if (rechecksFiles) {
      difference.visitKeptFiles(
          removed,
          (file, deletedPositions) ->
              checks
                  .recheckFile(file, deletedPositions)
                  .ifPresent(
                      replacement -> {
                        removed.add(file);
                        spool.addFile(replacement);
                      }));
    }
    return removed;
  }

  private void checkSuccessor(Snapshot table, MigrationSource last) {
    checkArgument(
        next.getRoot().equals(last.getRoot()) && next.getTableId().equals(last.getTableId()),
        "it has root=%s and tableId=%s, but table %s follows root=%s with tableId=%s",
        next.getRoot(),
        next.getTableId(),
        name,
        last.getRoot(),
        last.getTableId());
    // A catalog returns the current state, whatever the clocks of its writers show.
    checkArgument(
        next.getIsInCatalog() || next.getRevision() >= last.getRevision(),
        "it is older than snapshot %s, which table %s has",
        last.getSnapshotId(),
        name);
    try {
      source.getDefinition().checkEvolutionFrom(table.getDefinition(), /* followsSource= */ true);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "its schema has changed since the last run. %s. Drop the table, and migrate again"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** A table that readers can see takes one step. */
  private long commitSteps(FileSpool spool, List<DataFile> removed, TableDefinition definition) {
    long totalCount = spool.getRemainingCount();
    long stepByteCount =
        previous == null || previous.getPhase() == Phase.LOADING
            ? options.stepByteCount
            : Long.MAX_VALUE;
    long version = commitStep(head, definition, spool, stepByteCount, removed);
    while (spool.getRemainingCount() > 0) {
      options.listener.reportProgress(
          "Committing files", totalCount - spool.getRemainingCount(), totalCount);
      Snapshot base = MigrationStep.findHead(catalog, name).orElse(null);
      checkState(
          base != null && base.getVersion() == version,
          "Another process has changed table %s after version %s; run migrate again",
          name,
          version);
      version = commitStep(base, definition, spool, stepByteCount, List.of());
    }
    return version;
  }

  private long commitStep(
      @Nullable Snapshot base,
      TableDefinition definition,
      FileSpool spool,
      long byteCount,
      List<DataFile> removed) {
    try (MigrationStep step =
        base == null
            ? MigrationStep.beginCreation(catalog, name, definition)
            : MigrationStep.beginStep(catalog, base, definition)) {
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              step.getObjectStore(), step.getFileAllocator()::allocateVectorPath);
      long nowMs = catalog.getClock().millis();
      Map<String, Long> deletionTimesMs = new HashMap<>();
      removed.forEach(
          file ->
              file.findDeletionVector()
                  .ifPresent(
                      vector ->
                          deletionTimesMs.put(
                              file.getPhysicalPath(), vector.oldestDeletionTimeMs())));
      List<DataFile> added = new ArrayList<>();
      for (SourceFile live : spool.takeFiles(byteCount)) {
        DataFile file = live.file();
        added.add(
            live.deletedPositions().isEmpty()
                ? file
                : file.withDeletionVector(
                    vectors.addVector(
                        file,
                        live.deletedPositions(),
                        deletionTimesMs.getOrDefault(file.getPath(), nowMs))));
      }
      awaitResult(vectors.uploadVectors());
      return step.commitFiles(
          spool.getRemainingCount() == 0
              ? next.build()
              : next.clone().setPhase(Phase.LOADING).build(),
          added,
          removed);
    }
  }
}
