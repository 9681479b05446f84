package io.tablelog.jobs.feed;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans one step of a migration. Unlike any other commit, its alteration can change the values of
 * files that stay, because the source assigns the field ids and the name mapping.
 */
record MigrationSplits(
    Table table, Snapshot head, Change change, RetentionCheck retention, LaterFields laterFields) {
  /** Returns whether {@code entry} is a step, or the alteration that precedes one. */
  static boolean isMigrationStep(HistoryEntry entry) {
    return (entry.kind() == HistoryEntry.Kind.IMPORT || entry.kind() == HistoryEntry.Kind.ALTER)
        && entry.purpose() == HistoryEntry.Purpose.MIGRATION_STEP;
  }

  List<ChangeSplit> planSplits() {
    return change.entry().definition().map(this::planAlteration).orElseGet(this::planFiles);
  }

  /** The new mapping need not fit the files that the step removes, so they keep the former one. */
  private List<ChangeSplit> planAlteration(TableDefinition next) {
    long version = change.entry().version();
    TableDefinition previous = StoredNames.readDefinition(table, version - 1);
    if (!changesValues(version, previous, next)) {
      return List.of();
    }
    Set<String> removedPaths =
        Streams.stream(table.readChanges(version, version + 1, Predicates.alwaysTrue()))
            .flatMap(step -> listRemovedPaths(step).stream())
            .collect(Collectors.toSet());
    List<FileRows> keptRows =
        Streams.stream(getSnapshot(version - 1).iterateFiles(Predicates.alwaysTrue()))
            .filter(file -> !removedPaths.contains(file.getPhysicalPath()))
            .map(FileRows::of)
            .toList();
    // Counterparts would make the reader omit these rows, which keep their lineage.
    return Stream.of(new RowDelta(keptRows, List.of()), new RowDelta(List.of(), keptRows))
        .flatMap(delta -> splitDelta(delta, previous, next).stream())
        .toList();
  }

  private List<ChangeSplit> planFiles() {
    long version = change.entry().version();
    TableDefinition next = StoredNames.readDefinition(table, version);
    if (change.removedFiles().isEmpty()
        || Streams.stream(table.readHistory(version - 2, version - 1))
            .noneMatch(entry -> entry.definition().isPresent() && isMigrationStep(entry))) {
      return splitDelta(RowDelta.of(change), next, next);
    }
    TableDefinition previous = StoredNames.readDefinition(table, version - 2);
    RowDelta delta = RowDelta.of(change);
    if (!changesValues(version - 1, previous, next)) {
      return splitDelta(delta, previous, next);
    }
    Set<String> removedPaths = listRemovedPaths(change);
    Predicate<FileRows> isRemoved = rows -> removedPaths.contains(rows.file().getPhysicalPath());
    RowDelta removal = new RowDelta(delta.before().stream().filter(isRemoved).toList(), List.of());
    RowDelta remainder =
        new RowDelta(delta.before().stream().filter(isRemoved.negate()).toList(), delta.after());
    return Stream.concat(
            splitDelta(removal, previous, next).stream(),
            splitDelta(remainder, next, next).stream())
        .toList();
  }

  /** Omits the paths that {@code step} adds again. */
  private static Set<String> listRemovedPaths(Change step) {
    Set<String> paths = new HashSet<>();
    step.removedFiles().forEach(file -> paths.add(file.getPhysicalPath()));
    step.addedFiles().forEach(file -> paths.remove(file.getPhysicalPath()));
    return paths;
  }

  private boolean changesValues(long alterVersion, TableDefinition previous, TableDefinition next) {
    Set<Integer> previousIds = previous.getSchema().getFieldsById().keySet();
    Set<Integer> nextIds = next.getSchema().getFieldsById().keySet();
    boolean changesMapping = next.mapsNamesUnlike(previous);
    // Delta's column mapping reserves its ids in advance, but keeps a dropped column's name.
    boolean isIceberg = hasFormat(MigrationSource.Format.ICEBERG);
    // Release 0.2.0 recorded no stored name that lacks a column, so any added field may have one.
    boolean mayMapStoredName =
        !previousIds.containsAll(nextIds) && followsEarlierRelease(alterVersion);
    boolean restoresField =
        (isIceberg || changesMapping || mayMapStoredName)
            && Sets.difference(nextIds, previousIds).stream()
                .anyMatch(fieldId -> fieldId <= previous.getLastFieldId());
    // A reader that has the column again must see its values leave before they return.
    boolean dropsRestoredField = isAnyRestored(Sets.difference(previousIds, nextIds), alterVersion);
    return restoresField
        || dropsRestoredField
        || ((changesMapping || mayMapStoredName)
            && StoredNames.hasFileWithoutIds(getSnapshot(alterVersion - 1)));
  }

  private boolean hasFormat(MigrationSource.Format format) {
    return MigrationStep.findSource(head)
        .filter(source -> source.getFormat() == format)
        .isPresent();
  }

  /** A reader can have the columns of any version, so the head's alone do not decide. */
  private boolean isAnyRestored(Set<Integer> droppedIds, long alterVersion) {
    long lastStepVersion =
        MigrationStep.findSource(head).map(MigrationSource::getVersion).orElse(0L);
    return !droppedIds.isEmpty()
        && lastStepVersion > alterVersion + 1
        && Streams.stream(table.readHistory(alterVersion, lastStepVersion))
            .flatMap(entry -> entry.definition().stream())
            .flatMap(definition -> definition.getSchema().getFieldsById().keySet().stream())
            .anyMatch(droppedIds::contains);
  }

  /** Returns whether release 0.2.0 committed the last step before {@code alterVersion}. */
  private boolean followsEarlierRelease(long alterVersion) {
    try {
      return getInspectionRevision(alterVersion) == 0;
    } catch (VersionUnavailableException loadingOrExpired) {
      return false;
    }
  }

  private int getInspectionRevision(long version) {
    return MigrationStep.findSource(table.getSnapshotAt(version))
        .map(MigrationSource::getInspectionRevision)
        .orElse(0);
  }

  private List<ChangeSplit> splitDelta(
      RowDelta delta, TableDefinition previous, TableDefinition next) {
    HistoryEntry entry = change.entry();
    return ChangeFeed.splitDelta(entry.version(), entry.timestamp(), delta).stream()
        .map(split -> applyDefinition(split, split.isBefore() ? previous : next))
        .toList();
  }

  private ChangeSplit applyDefinition(ChangeSplit split, TableDefinition definition) {
    // The files that a step removes have the definition before its alteration, at version - 1.
    Set<Integer> insertedIds =
        laterFields.findInsertedIds(split.version() - 1, this::changesValues);
    return split
        .withDefinition(definition, hasFormat(MigrationSource.Format.DELTA))
        .withHiddenFields(
            Sets.difference(insertedIds, definition.getSchema().getFieldsById().keySet()));
  }

  private Snapshot getSnapshot(long version) {
    try {
      return table.getSnapshotAt(version);
    } catch (VersionUnavailableException unavailable) {
      throw version < head.getOldestRetainedVersion()
          ? retention.createError(change.entry().version())
          : unavailable;
    }
  }
}
