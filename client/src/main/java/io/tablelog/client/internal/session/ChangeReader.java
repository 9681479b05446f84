package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.VersionPage;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads the entries of the handle's incarnation, and loads their staged file lists. A drop lists no
 * removed files, so a consumer that read across one would keep the dropped rows.
 */
public final class ChangeReader {
  /** A page of changes ends once its entries list this many files, which bounds its memory. */
  private static final int PAGE_FILE_COUNT = 200_000;

  private static final int LOAD_CONCURRENCY = 8;
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final TableSession session;
  private final boolean acceptsRedacted;

  /** Creates a reader that fails with VERSION_UNAVAILABLE where entries are redacted. */
  public ChangeReader(TableSession session) {
    this(session, /* acceptsRedacted= */ false);
  }

  public ChangeReader(TableSession session, boolean acceptsRedacted) {
    this.session = session;
    this.acceptsRedacted = acceptsRedacted;
  }

  public CompletableFuture<VersionPage<HistoryEntry>> readHistory(
      long afterVersion, long throughVersion) {
    return readEntries(afterVersion, throughVersion, BoundPredicate.ALWAYS_TRUE)
        .thenApply(
            page ->
                new VersionPage<>(
                    page.getEntriesList().stream().map(HistoryEntry::of).toList(),
                    page.getThroughVersion()));
  }

  public CompletableFuture<VersionPage<Change>> readChanges(
      long afterVersion, long throughVersion, BoundPredicate predicate) {
    return readChanges(afterVersion, throughVersion, predicate, 1);
  }

  /** Erasure may delete a staged list or the baseline after a page has named it. */
  private CompletableFuture<VersionPage<Change>> readChanges(
      long afterVersion, long throughVersion, BoundPredicate predicate, int attemptCount) {
    return Futures.recoverFailure(
        readEntries(afterVersion, throughVersion, predicate, /* confirmsHead= */ attemptCount > 1)
            .thenCompose(page -> loadChanges(page, predicate)),
        DamagedPartException.class,
        damage ->
            attemptCount < MAX_ATTEMPT_COUNT
                ? readChanges(afterVersion, throughVersion, predicate, attemptCount + 1)
                : CompletableFuture.failedFuture(damage));
  }

  public CompletableFuture<VersionPage<Change>> loadChanges(
      ChangesResponse page, BoundPredicate predicate) {
    return session
        .getStorageCalls()
        .callForRead(() -> loadPage(page, DisjunctionIndex.indexPredicate(predicate)));
  }

  private CompletableFuture<VersionPage<Change>> loadPage(
      ChangesResponse page, BoundPredicate predicate) {
    List<TimestampedEntry> entries = limitFileCount(page.getEntriesList());
    long coveredVersion =
        entries.size() == page.getEntriesCount()
            ? page.getThroughVersion()
            : entries.get(entries.size() - 1).getEntry().getVersion();
    // RedactedChanges filters the entries up to the baseline, once they all have one form.
    long baselineVersion = page.getBaseline().getVersion();
    return Futures.mapConcurrently(
            entries,
            LOAD_CONCURRENCY,
            entry ->
                entry.getEntry().getVersion() > baselineVersion
                    ? loadChange(entry, predicate).thenApply(ChangeReader::pairReplacements)
                    : loadChange(entry, BoundPredicate.ALWAYS_TRUE))
        .thenCompose(
            changes ->
                page.hasBaseline()
                    ? RedactedChanges.resolveFiles(
                        changes, page.getBaseline(), predicate, session.getParts())
                    : completedFuture(changes))
        .thenApply(
            changes ->
                new VersionPage<>(
                    predicate.equals(BoundPredicate.ALWAYS_TRUE)
                        ? changes
                        : changes.stream().filter(ChangeReader::hasEffect).toList(),
                    coveredVersion));
  }

  /** Passes all the changes in a range to {@code consumer}, in version order. */
  public CompletableFuture<Void> forEachChange(
      long afterVersion, long throughVersion, BoundPredicate predicate, Consumer<Change> consumer) {
    AtomicLong coveredVersion = new AtomicLong(afterVersion);
    return Futures.repeatStep(
        () ->
            readChanges(coveredVersion.get(), throughVersion, predicate)
                .thenApply(
                    page -> {
                      page.items().forEach(consumer);
                      coveredVersion.set(page.throughVersion());
                      return page.throughVersion() < throughVersion;
                    }));
  }

  /** Returns false for a data change that lists no file. */
  public static boolean hasEffect(Change change) {
    return !change.addedFiles().isEmpty()
        || !change.removedFiles().isEmpty()
        || change.entry().definition().isPresent();
  }

  CompletableFuture<ChangesResponse> readEntries(
      long afterVersion, long throughVersion, BoundPredicate predicate) {
    return readEntries(afterVersion, throughVersion, predicate, /* confirmsHead= */ false);
  }

  private CompletableFuture<ChangesResponse> readEntries(
      long afterVersion, long throughVersion, BoundPredicate predicate, boolean confirmsHead) {
    checkArgument(
        0 <= afterVersion && afterVersion <= throughVersion,
        "afterVersion=%s must be from 0 to throughVersion=%s",
        afterVersion,
        throughVersion);
    long startVersion = resolveStartVersion(afterVersion, throughVersion);
    if (startVersion == throughVersion) {
      return completedFuture(
          ChangesResponse.newBuilder().setThroughVersion(throughVersion).build());
    }
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setTable(session.getDirectory())
            .setAcceptsRedacted(acceptsRedacted)
            .setConfirmsHead(confirmsHead)
            .setAfterVersion(startVersion)
            .setThroughVersion(throughVersion);
    if (!predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
      request
          .setPredicate(PredicateCodec.encodePredicate(predicate))
          .setPredicateIncarnation(session.getIncarnation());
    }
    return session
        .getService()
        .readChanges(request.build())
        .thenApply(
            page -> {
              session.recordVersion(page.getThroughVersion());
              return truncateAtDrop(page);
            });
  }

  /** Maps {@code afterVersion=0} to the version before the handle's create entry. */
  private long resolveStartVersion(long afterVersion, long throughVersion) {
    long versionBeforeCreate = session.getIncarnation() - 1;
    long startVersion =
        afterVersion == 0 && throughVersion > 0 ? versionBeforeCreate : afterVersion;
    if (throughVersion > 0 && Math.min(startVersion, throughVersion) < versionBeforeCreate) {
      throw new VersionUnavailableException(
          ("Table %s was dropped and created again in version %d, so the versions after %d through"
                  + " %d include those of a dropped table; discard the state derived from it, and"
                  + " read from version 0")
              .formatted(
                  session.getName(), session.getIncarnation(), afterVersion, throughVersion));
    }
    return startVersion;
  }

  /** Ends the page before the drop of the handle's incarnation, or fails if nothing precedes it. */
  private ChangesResponse truncateAtDrop(ChangesResponse page) {
    List<TimestampedEntry> entries =
        page.getEntriesList().stream().takeWhile(this::belongsToIncarnation).toList();
    if (entries.size() == page.getEntriesCount()) {
      return page;
    }
    if (entries.isEmpty()) {
      throw session.createDroppedException();
    }
    return page.toBuilder()
        .clearEntries()
        .addAllEntries(entries)
        .setThroughVersion(entries.get(entries.size() - 1).getEntry().getVersion())
        .build();
  }

  private boolean belongsToIncarnation(TimestampedEntry timestamped) {
    Entry entry = timestamped.getEntry();
    long incarnation = entry.hasCreate() ? entry.getVersion() : entry.getBatch().getIncarnation();
    return incarnation == session.getIncarnation() && !entry.hasDrop();
  }

  private static List<TimestampedEntry> limitFileCount(List<TimestampedEntry> entries) {
    int entryCount = 0;
    for (long fileCount = 0;
        entryCount < entries.size() && fileCount < PAGE_FILE_COUNT;
        entryCount++) {
      DataChange data = entries.get(entryCount).getEntry().getData();
      fileCount += data.getAdded().getFileCount() + data.getRemoved().getFileCount();
    }
    return entries.subList(0, entryCount);
  }

  private CompletableFuture<Change> loadChange(TimestampedEntry entry, BoundPredicate predicate) {
    DataChange data = entry.getEntry().getData();
    return loadFiles(data.getAdded(), predicate)
        .thenCombine(
            loadFiles(data.getRemoved(), predicate)
                .thenCompose(
                    removed -> pruneRemovals(removed, predicate, entry.getEntry().getVersion())),
            (added, removed) -> new Change(HistoryEntry.of(entry), added, removed));
  }

  /**
   * Pairs the files that got deleted positions with their removed descriptions. Such a file has no
   * statistics, so it matches a predicate exactly if that description does, and takes its
   * statistics.
   */
  private static Change pairReplacements(Change change) {
    if (change.entry().kind() == HistoryEntry.Kind.RESTORE
        || change.addedFiles().stream().noneMatch(DataFile::inheritsStatistics)) {
      return change;
    }
    Map<DataFile, DataFile> replacedFiles = new TreeMap<>(DataFile::compareSortKeys);
    change.removedFiles().forEach(file -> replacedFiles.put(file, file));
    List<DataFile> added = new ArrayList<>(change.addedFiles().size());
    for (DataFile file : change.addedFiles()) {
      if (file.inheritsStatistics()) {
        Optional.ofNullable(replacedFiles.get(file))
            .ifPresent(replaced -> added.add(file.withStatisticsOf(replaced)));
      } else {
        added.add(file);
      }
    }
    return new Change(change.entry(), added, change.removedFiles());
  }

  /** Applies {@code predicate} to the statistics that the removals of {@code version} omit. */
  private CompletableFuture<List<DataFile>> pruneRemovals(
      List<DataFile> removed, BoundPredicate predicate, long version) {
    if (removed.isEmpty()) {
      return completedFuture(removed);
    }
    StatisticsSelection statistics = StatisticsSelection.of(predicate.getFieldIds());
    return new StatisticsLoader(session, statistics, version - 1)
        .loadStatistics(removed, statistics::isOmittedFrom)
        .thenApply(files -> files.stream().filter(predicate::mayMatch).toList());
  }

  private CompletableFuture<List<DataFile>> loadFiles(FileSet files, BoundPredicate predicate) {
    boolean keepsAll = predicate.equals(BoundPredicate.ALWAYS_TRUE);
    return FileSets.loadFiles(
            files, session.getParts(), part -> keepsAll || FileSets.mayMatch(part, predicate))
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(List::stream)
                    .filter(file -> keepsAll || predicate.mayMatch(file))
                    .toList());
  }
}
