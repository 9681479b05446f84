package io.tablelog.core.commit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a transaction depends on, and the rules by which a later entry conflicts with it. */
final class ReadSet {
  private static final int MAXIMUM_REPORTED_FILE_COUNT = 8;

  private final long readVersion;
  private final boolean isConditionalFence;
  private final @Nullable String repeatedImportLocation;
  private final boolean restores;
  private final boolean dependsOnFileLayout;
  private final boolean addsVectors;
  private final List<BoundPredicate> predicates;
  private final BoundPredicate indexedPredicates;
  private final StatisticsSelection statistics;
  private final SortedSet<DataFile> removedFiles;
  private final @Nullable Range<DataFile> removedRange;
  private final @Nullable Range<Partition> removedPartitions;

  /** The first entry whose removals were judged by statistics that they omit. */
  private final AtomicLong firstLookupVersion = new AtomicLong(Long.MAX_VALUE);

  ReadSet(CommitRequest request, ChangedFiles files) {
    readVersion = request.getReadVersion();
    isConditionalFence = request.getRecord().hasFence() && readVersion > 0;
    repeatedImportLocation =
        request.getRepeatsImport()
            ? request.getRecord().getEntry().getData().getImportLocation()
            : null;
    addsVectors = request.getRecord().getEntry().getData().getAdded().getDeletedRowCount() > 0;
    // A replacement yields its files whatever the table has.
    restores =
        request.getRecord().getEntry().getData().getKind() == DataChange.Kind.RESTORE
            && !request.getRecord().getEntry().hasRestoredTable();
    dependsOnFileLayout = restores || request.getDependsOnFileLayout();
    predicates =
        restores
            ? List.of(BoundPredicate.ALWAYS_TRUE)
            : request.getReadPredicatesList().stream()
                .map(PredicateCodec::decodePredicate)
                .toList();
    indexedPredicates = DisjunctionIndex.indexPredicate(BoundPredicate.or(predicates));
    statistics = StatisticsSelection.of(new BoundPredicate.Or(predicates).getFieldIds());
    // A staged list is already sorted, so this takes one comparison per file.
    removedFiles = ImmutableSortedSet.copyOf(files.getRemoved());
    removedRange =
        removedFiles.isEmpty() ? null : Range.closed(removedFiles.first(), removedFiles.last());
    removedPartitions =
        removedRange == null
            ? null
            : Range.closed(
                removedRange.lowerEndpoint().getPartition(),
                removedRange.upperEndpoint().getPartition());
  }

  private ReadSet(ReadSet removals) {
    readVersion = removals.readVersion;
    isConditionalFence = false;
    repeatedImportLocation = null;
    restores = false;
    dependsOnFileLayout = false;
    addsVectors = false;
    predicates = List.of();
    indexedPredicates = BoundPredicate.ALWAYS_FALSE;
    statistics = StatisticsSelection.NONE;
    removedFiles = removals.removedFiles;
    removedRange = removals.removedRange;
    removedPartitions = removals.removedPartitions;
  }

  /** Returns the set of a transaction that only removes the same files. */
  ReadSet withoutReads() {
    return new ReadSet(this);
  }

  /** Returns this transaction's descriptions of the removed files that an entry removes too. */
  FileList selectRemovedFiles(ChangedFiles files) {
    FileList.Builder selected = new FileList.Builder(0);
    for (DataFile file : Iterables.filter(files.getRemoved(), this::removesFile)) {
      selected.addFile(removedFiles.tailSet(file).first());
    }
    return selected.build();
  }

  /** Returns whether no entry can conflict, as for a blind append. */
  boolean isEmpty() {
    return predicates.isEmpty()
        && removedFiles.isEmpty()
        && !isConditionalFence
        && !repeatsImport();
  }

  boolean repeatsImport() {
    return repeatedImportLocation != null;
  }

  /** Returns whether a staged part of {@code change} must be read to decide on a conflict. */
  boolean needsPart(DataChange change, PartReference part, boolean added) {
    if (changesReadRows(change)
        && predicates.stream().anyMatch(predicate -> FileSets.mayMatch(part, predicate))) {
      return true;
    }
    return removedPartitions != null
        && (!added || change.getKind() == DataChange.Kind.RESTORE)
        && FileSets.mayContainPartitions(
            part, removedPartitions.lowerEndpoint(), removedPartitions.upperEndpoint());
  }

  boolean needsAnyPart(DataChange change) {
    return change.getAdded().getPartsList().stream().anyMatch(part -> needsPart(change, part, true))
        || change.getRemoved().getPartsList().stream()
            .anyMatch(part -> needsPart(change, part, false));
  }

  /** Returns the columns that the read predicates filter on. */
  StatisticsSelection getStatistics() {
    return statistics;
  }

  /** Returns whether a conflict with {@code removed} depends on statistics that it omits. */
  boolean needsStatistics(DataChange change, DataFile removed) {
    return changesReadRows(change) && mayHaveRead(removed) && statistics.isOmittedFrom(removed);
  }

  void recordStatisticsLookup(long entryVersion) {
    firstLookupVersion.accumulateAndGet(entryVersion, Math::min);
  }

  /**
   * Refuses a transaction that needs the statistics of an expired version. Only some committers
   * still have those, and none may accept a request that another one has to refuse.
   */
  @Nullable Refusal checkStatisticsRetention(TableHeaderOrBuilder header) {
    long version = firstLookupVersion.get();
    return version > header.getRetention().getVersion()
        ? null
        : Refusals.createRefusal(
                Refusal.Reason.CONFLICT,
                "Version %d removed a file whose statistics have expired, so this transaction may have read it at readVersion=%d",
                version,
                readVersion)
            .toBuilder()
            .setVersion(version)
            .build();
  }

  /**
   * Returns the refusal that {@code entry}, which landed after the read version, causes.
   *
   * @param files the entry's inline files, and those of the parts that {@link #needsPart} selects
   */
  @Nullable Refusal findConflict(Entry entry, ChangedFiles files) {
    if (isConditionalFence) {
      return findFenceConflict(entry);
    }
    if (repeatedImportLocation != null
        && (entry.getData().getKind() == DataChange.Kind.RESTORE
            || ImportLocations.isOverlappingImport(entry.getData(), repeatedImportLocation))) {
      return refuseAlter(entry, "restored the table or imported an overlapping location after");
    }
    if (entry.hasAlter()) {
      return findDefinitionConflict(entry);
    }
    // A restore counts as a removal, so that a refusal for a missing file can never be undone.
    boolean readds = entry.getData().getKind() == DataChange.Kind.RESTORE;
    if (!removedFiles.isEmpty()) {
      Refusal refusal =
          findFiles(
              entry,
              readds ? files.getAll() : files.getRemoved(),
              this::removesFile,
              "also removes");
      if (refusal != null) {
        return refusal;
      }
    }
    // A file that inherits its statistics matches exactly when its removed description does.
    Iterable<DataFile> candidates =
        Iterables.concat(
            Iterables.filter(files.getAdded(), file -> readds || !file.inheritsStatistics()),
            files.getRemoved());
    return changesReadRows(entry.getData())
        ? findFiles(entry, candidates, this::mayHaveRead, "may have read")
        : null;
  }

  /**
   * Concurrent jobs usually work on other partitions, which two comparisons show without a search.
   */
  private boolean removesFile(DataFile file) {
    return removedRange != null && removedRange.contains(file) && removedFiles.contains(file);
  }

  private boolean changesReadRows(DataChange change) {
    return !predicates.isEmpty()
        && (dependsOnFileLayout || change.getKind() != DataChange.Kind.COMPACTION);
  }

  /** Returns a predicate that matches all rows that the transaction has read. */
  BoundPredicate getPredicate() {
    return BoundPredicate.coverPredicates(predicates);
  }

  boolean mayHaveRead(DataFile file) {
    return indexedPredicates.mayMatch(file);
  }

  private @Nullable Refusal findFiles(
      Entry entry, Iterable<DataFile> candidates, Predicate<DataFile> conflicts, String relation) {
    DataFile first = Iterables.find(candidates, conflicts::test, null);
    if (first == null) {
      return null;
    }
    Iterable<DataFile> reported =
        Iterables.limit(Iterables.filter(candidates, conflicts::test), MAXIMUM_REPORTED_FILE_COUNT);
    return Refusals.createRefusal(
            Refusal.Reason.CONFLICT,
            "Version %d (%s by writerId=%s) changed file %s, which this transaction"
                + " %s, after readVersion=%d",
            entry.getVersion(),
            entry.getOperation(),
            entry.getBatch().getWriterId(),
            first.getPhysicalPath(),
            relation,
            readVersion)
        .toBuilder()
        .setVersion(entry.getVersion())
        .setFiles(FileList.of(ImmutableSet.copyOf(reported)).toBytes())
        .build();
  }

  /** A replica may be unable to copy these entries, or to take the name that they give. */
  private @Nullable Refusal findFenceConflict(Entry entry) {
    DataChange.Kind kind = entry.getData().getKind();
    return entry.getVersion() > readVersion
            && (kind == DataChange.Kind.IMPORT
                || kind == DataChange.Kind.RESTORE
                || entry.hasNaming()
                || entry.hasDrop())
        ? refuseAlter(entry, "imported, restored, renamed or dropped the table after the fence's")
        : null;
  }

  private @Nullable Refusal findDefinitionConflict(Entry alter) {
    if (restores) {
      return refuseAlter(alter, "changed the definition that this restore checked at");
    }
    TableDefinition definition =
        TableDefinitionCodec.decodeDefinition(alter.getAlter().getDefinition());
    if (addsVectors && !TableProperties.allowsDeletionVectors(definition)) {
      return refuseAlter(alter, "turned off deletion vectors, which this transaction adds, after");
    }
    for (int fieldId : new BoundPredicate.Or(predicates).getFieldIds()) {
      if (definition.getSchema().findField(fieldId).isEmpty()) {
        return refuseAlter(
            alter,
            "dropped the column with fieldId=%d, which this transaction filtered on, after"
                .formatted(fieldId));
      }
    }
    return null;
  }

  private Refusal refuseAlter(Entry alter, String cause) {
    return Refusals.createRefusal(
            Refusal.Reason.CONFLICT,
            "Version %d %s readVersion=%d",
            alter.getVersion(),
            cause,
            readVersion)
        .toBuilder()
        .setVersion(alter.getVersion())
        .build();
  }
}
