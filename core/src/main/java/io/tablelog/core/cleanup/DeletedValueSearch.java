package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the last log object that takes a deleted row's values out of the table's state. Compactions
 * make the head erasable all the time, but drop values only from inputs with a deletion vector or a
 * dropped column.
 */
final class DeletedValueSearch {
  /** S3 truncates modification times to seconds, so cleanup rounds them up. */
  private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(1);

  /** A log object that is the answer if {@code check} yields true and no later one is. */
  private record Candidate(long sequence, Supplier<CompletableFuture<Boolean>> check) {}

  private final BacklogReader reader;
  private final TableEngine engine;
  private final TableHeader header;
  private final BoundPredicate filter;
  private final Set<ByteString> filterValues;
  private final Deque<Candidate> candidates = new ArrayDeque<>();

  private final Set<String> removedImportPaths = new TreeSet<>();
  private final Set<String> importLocations = new TreeSet<>();
  private DroppedColumns droppedColumns = DroppedColumns.NONE;
  private long sequence;
  private boolean hasUnmatchedLiveFiles;

  DeletedValueSearch(BacklogReader reader, Predicate filter) {
    this.reader = reader;
    this.engine = reader.engine();
    this.header = reader.head().getHeader();
    this.filter =
        header.hasDefinition()
            ? filter.bindToSchema(TableDefinition.fromProto(header.getDefinition()).getSchema())
            : BoundPredicate.ALWAYS_TRUE;
    this.filterValues =
        streamTerms(this.filter.toProto())
            .flatMap(term -> term.getValuesList().stream())
            .collect(Collectors.toSet());
  }

  CompletableFuture<DeletedValues> findValues() {
    long headSequence = reader.head().getSequence();
    long firstSequence = ErasureBacklog.getErasedSequence(header.getErasure()) + 1;
    return findLastUntrackedObject()
        .thenAccept(untracked -> sequence = untracked)
        .thenCompose(unused -> findDroppedColumns())
        .thenAccept(columns -> droppedColumns = columns)
        .thenCompose(
            unused ->
                new GarbageChain(engine.getLog())
                    .visitObjects(firstSequence, headSequence, this::visitObject))
        .thenRun(
            () ->
                reader
                    .head()
                    .getLeases()
                    .values()
                    .forEach(lease -> addLease(header.getErasure().getErasableSequence(), lease)))
        .thenCompose(
            unused -> new RowVersionSearch(reader, filter, this::addRowVersion).visitReferences())
        .thenCompose(unused -> Futures.repeatStep(this::checkLastCandidate))
        .thenCompose(unused -> addImportLocations(header))
        .thenCompose(unused -> describeValues());
  }

  /** Returns the result for a log of which every erasable object matches. */
  CompletableFuture<DeletedValues> assumeAllValues() {
    sequence = reader.getErasableSequence();
    hasUnmatchedLiveFiles = !filter.equals(BoundPredicate.ALWAYS_TRUE);
    return describeValues();
  }

  private void addRowVersion(RowVersionSearch.FileReference reference) {
    if (reference.isLive()) {
      hasUnmatchedLiveFiles = true;
    } else {
      sequence = Math.max(sequence, reference.sequence());
      trackImportedFile(reference.path());
    }
  }

  private CompletableFuture<DeletedValues> describeValues() {
    return (sequence == 0 ? completedFuture(Instant.EPOCH) : reader.readTimestamp(sequence))
        .thenApply(
            time ->
                new DeletedValues(
                    sequence,
                    time.plus(reader.schedule().retention()).plus(EXPIRY_MARGIN),
                    new RemovedImports(
                        List.copyOf(importLocations), List.copyOf(removedImportPaths)),
                    hasUnmatchedLiveFiles));
  }

  private CompletableFuture<DroppedColumns> findDroppedColumns() {
    return header.hasDefinition()
        ? DroppedColumns.findColumns(
            engine.getLog(),
            reader.head().getSequence(),
            header.getDefinitionVersion(),
            TableDefinition.fromProto(header.getDefinition()))
        : completedFuture(DroppedColumns.NONE);
  }

  /** Any object up to the upgrade from format version 1 may hold values. */
  private CompletableFuture<Long> findLastUntrackedObject() {
    long headSequence = reader.head().getSequence();
    return header.hasErasure()
        ? LogSearch.findFirst(
                engine.getLog(),
                headSequence,
                object ->
                    object.getFormatVersion() > 0
                        && object.getSequence() > header.getErasure().getBaseline().getSequence())
            .thenApply(
                first -> first - 1 > header.getErasure().getBaseline().getSequence() ? first : 0)
        : completedFuture(headSequence);
  }

  private CompletableFuture<Void> visitObject(LogFile file) {
    if (LogRedaction.getErasableSequence(file.body()) != file.getSequence()) {
      return completedFuture(null);
    }
    List<Entry> entries = file.getEntries();
    if (entries.stream().anyMatch(Entry::hasDrop)) {
      sequence = Math.max(sequence, file.getSequence());
    }
    file.body().getClosedLeasesList().stream()
        .filter(
            lease ->
                entries.stream()
                    .map(Entry::getData)
                    .noneMatch(
                        change ->
                            isCompaction(change)
                                && change.getTransactionLeaseId() == lease.getId()))
        .forEach(lease -> addLease(file.getSequence(), lease));
    if (entries.stream().anyMatch(this::mayDropValues)) {
      long candidateSequence = file.getSequence();
      candidates.add(new Candidate(candidateSequence, () -> mayDropMatches(candidateSequence)));
    }
    return CleanupContext.runInOrder(entries, this::trackImportedFiles);
  }

  private CompletableFuture<Boolean> checkLastCandidate() {
    Candidate last = candidates.pollLast();
    return last == null || last.sequence() <= sequence
        ? completedFuture(false)
        : last.check()
            .get()
            .thenApply(
                isMatch -> {
                  sequence = isMatch ? last.sequence() : sequence;
                  return !isMatch;
                });
  }

  private static boolean isCompaction(DataChange change) {
    return change.getKind() == DataChange.Kind.COMPACTION;
  }

  private boolean mayDropValues(Entry entry) {
    FileSet removed = entry.getData().getRemoved();
    return (isCompaction(entry.getData()) && droppedColumns.fieldIds().isEmpty())
        ? removed.getDeletedRowCount() > 0
        : removed.getFileCount() > 0;
  }

  private boolean mayDropValues(Entry entry, DataFile removed) {
    return !isCompaction(entry.getData())
        || removed.getDeletedRowCount() > 0
        || droppedColumns.mayBeStoredIn(removed)
        || entry.getOperation().equals(DeletedValues.PURGE_OPERATION)
        || (!droppedColumns.fieldIds().isEmpty()
            && !entry.getOperation().equals(DeletedValues.CHECKED_COMPACTION_OPERATION));
  }

  private CompletableFuture<Boolean> mayDropMatches(long objectSequence) {
    return engine
        .getLog()
        .readFile(objectSequence)
        .thenApply(file -> file.getEntries().stream().filter(this::mayDropValues).toList())
        .thenCompose(entries -> Futures.mapConcurrently(entries, 1, this::mayRemoveMatches))
        .thenApply(results -> results.contains(true));
  }

  private CompletableFuture<Boolean> mayRemoveMatches(Entry entry) {
    if (header.getImportLocationsCount() > 0
        && header.getDefinition().getPartitionFieldIdsCount() > 0
        && entry.getData().getRemoved().getDeletedRowCount() > 0) {
      // The Puffin object of any vector may name the partition directory of a matching file.
      return completedFuture(true);
    }
    StatisticsSelection statistics = StatisticsSelection.of(filter.getFieldIds());
    return loadMatches(entry, entry.getData().getRemoved())
        .thenApply(files -> files.stream().filter(file -> mayDropValues(entry, file)).toList())
        .thenCompose(
            files ->
                files.isEmpty() || !files.stream().allMatch(statistics::isOmittedFrom)
                    ? completedFuture(!files.isEmpty())
                    : engine
                        .runAtVersion(
                            entry.getVersion() - 1,
                            before -> before.files().findAdditions(files, statistics))
                        .thenApply(
                            additions ->
                                files.stream()
                                    .anyMatch(
                                        file ->
                                            filter.mayMatch(additions.getOrDefault(file, file))))
                        // Without the statistics, of an expired version for example, the files may
                        // match.
                        .exceptionally(failure -> true));
  }

  /** The filter does not apply to the files of an earlier incarnation. */
  private CompletableFuture<List<DataFile>> loadMatches(Entry entry, FileSet files) {
    BoundPredicate predicate =
        entry.getVersion() > header.getIncarnation() ? filter : BoundPredicate.ALWAYS_TRUE;
    return FileSets.loadFiles(files, engine.getParts(), part -> true)
        .thenApply(
            lists -> lists.stream().flatMap(List::stream).filter(predicate::mayMatch).toList());
  }

  private void addLease(long objectSequence, Lease lease) {
    if (lease.hasPinnedVersion()
        && lease.getRenewalCount() > 0
        && !ExportErasure.protectsExports(lease)) {
      candidates.add(new Candidate(objectSequence, () -> hasMatchingPredicate(lease)));
    }
  }

  private CompletableFuture<Boolean> hasMatchingPredicate(Lease lease) {
    AtomicBoolean isMatch = new AtomicBoolean();
    return engine
        .getLog()
        .visitRange(
            lease.getOpenedSequence(),
            lease.getRenewedSequence(),
            file -> {
              isMatch.set(
                  file.body().getRecordsList().stream()
                      .map(LogRecord::getRenewLease)
                      .filter(
                          renewal ->
                              renewal.getLeaseId() == lease.getId()
                                  && LogRedaction.setsPredicate(renewal))
                      .anyMatch(
                          renewal -> file.body().hasRedaction() || hasMatchingValue(renewal)));
              return completedFuture(!isMatch.get());
            })
        .thenApply(unused -> isMatch.get());
  }

  /** A partition value that the filter does not name stays in the partition's live files. */
  private boolean hasMatchingValue(RenewLease renewal) {
    boolean listsValues =
        !filterValues.isEmpty()
            && streamTerms(filter.toProto())
                .allMatch(term -> term.getKind() == PredicateProto.Kind.IN);
    return Stream.of(
            renewal.getDeclaredPredicate(),
            renewal.getReservation().getPredicate(),
            renewal.getRewriteReservation().getPredicate())
        .flatMap(DeletedValueSearch::streamTerms)
        .anyMatch(
            term ->
                !Collections.disjoint(filterValues, term.getValuesList())
                    || !(listsValues
                        || header
                            .getDefinition()
                            .getPartitionFieldIdsList()
                            .contains(term.getFieldId())));
  }

  private static Stream<PredicateProto> streamTerms(PredicateProto predicate) {
    return predicate.getValuesCount() > 0
        ? Stream.of(predicate)
        : predicate.getChildrenList().stream().flatMap(DeletedValueSearch::streamTerms);
  }

  private CompletableFuture<Void> trackImportedFiles(Entry entry) {
    if (header.getImportLocationsCount() == 0) {
      return completedFuture(null);
    }
    return loadMatches(entry, entry.getData().getRemoved())
        .thenAccept(removed -> removed.forEach(file -> trackImportedFile(file.getPhysicalPath())));
  }

  private void trackImportedFile(String path) {
    if (header.getImportLocationsList().stream().anyMatch(path::startsWith)) {
      removedImportPaths.add(path);
    }
  }

  /** Adds those of {@code last}, and of the retained incarnations before it. */
  private CompletableFuture<Void> addImportLocations(TableHeader last) {
    importLocations.addAll(last.getImportLocationsList());
    return new DroppedIncarnations(engine)
        .findLastHeader(last)
        .thenComposeAsync(
            dropped -> dropped.map(this::addImportLocations).orElse(completedFuture(null)),
            engine.getParts().getScheduler());
  }
}
