package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.PartitionSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The live files at one version: a checkpoint's parts, which load lazily through the {@link
 * io.tablelog.core.part.PartCache}, plus the changes since. Immutable and thread-safe. A future
 * fails with {@link io.tablelog.core.part.DamagedPartException} if it needs a damaged part.
 */
public final class FileIndex {
  private static final int LOAD_CONCURRENCY = 64;
  private static final int VISITED_PAGE_BYTE_COUNT = 8 << 20;
  private static final long HEAP_BYTES_PER_PART = 4 << 10;
  private static final long HEAP_BYTES_PER_CHANGE = 1 << 10;

  private final PartStore store;
  private final Base base;
  private final IndexSegments sources;
  private final long lastVersion;
  private final long digest;

  /** The checkpoint or the drop that the tail follows. */
  private record Base(long version, long mergeCredit, ChangeHistory history) {
    static Base startEmpty(long version) {
      return new Base(version, 0, ChangeHistory.startAfter(version));
    }
  }

  private FileIndex(
      PartStore store, Base base, IndexSegments sources, long lastVersion, long digest) {
    this.store = store;
    this.base = base;
    this.sources = sources;
    this.lastVersion = lastVersion;
    this.digest = digest;
  }

  /** Returns the index of version 0. */
  public static FileIndex createEmpty(PartStore store) {
    return new FileIndex(store, Base.startEmpty(0), IndexSegments.EMPTY, 0, 0);
  }

  /** Returns a checkpoint's index, without I/O. */
  public static FileIndex openIndex(PartStore store, FileIndexManifest manifest) {
    if (manifest.getPartsCount() > 0) {
      PartCodec.prepareCodec(store);
    }
    return createEmpty(store).rebaseOnManifest(manifest);
  }

  /** Returns the keys of a checkpoint's parts. A checkpoint never refers to a staged part. */
  public static List<String> listPartKeys(FileIndexManifest manifest) {
    return manifest.getPartsList().stream().map(PartReference::getKey).toList();
  }

  /**
   * Returns the approximate heap that this index retains outside the part cache, if its log tail
   * has been sorted {@code sortedCopyCount} times.
   */
  public long estimateHeapBytes(int sortedCopyCount) {
    long partCount =
        (long) sources.checkpointParts().getParts().size()
            + sources.tail().getStagedParts().getParts().size();
    long byteCount = HEAP_BYTES_PER_PART * partCount;
    for (TailSegment segment : sources.tail().getSegments()) {
      byteCount +=
          (1 + sortedCopyCount) * segment.getByteCount()
              + HEAP_BYTES_PER_CHANGE * segment.getChanges().size();
    }
    return byteCount;
  }

  /**
   * Applies an entry, without I/O. The caller has verified both sets, and guarantees that removed
   * files are live, and that added files are not.
   */
  public FileIndex applyChange(long version, FileSet added, FileSet removed) {
    checkArgument(
        version > lastVersion, "version=%s is not after version %s", version, lastVersion);
    List<PartitionSpec> specs = FileSpecs.addFiles(sources.specs(), added);
    Tail tail = sources.tail().appendChange(new FileChange(version, digest, added, removed));
    return new FileIndex(
        store,
        base,
        new IndexSegments(sources.checkpointParts(), tail, specs),
        version,
        digest + added.getDigest() - removed.getDigest());
  }

  /**
   * Returns the index after a drop at {@code version}. Later files may be partitioned otherwise.
   */
  public FileIndex clearFiles(long version) {
    return new FileIndex(store, Base.startEmpty(version), IndexSegments.EMPTY, version, 0);
  }

  /**
   * Returns the next files that may match, in ascending order. A warm, narrow scan completes before
   * this method returns.
   *
   * @param statistics what the files have besides the statistics of the predicate's columns
   * @param resumeToken empty, or from the previous page of any index that has the same files
   * @param maxByteCount limits the page's encoding, but a page has one file if any remain
   */
  public CompletableFuture<FilePage> scanFiles(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      ByteString resumeToken,
      int maxByteCount) {
    return scanFiles(
        predicate,
        statistics,
        resumeToken,
        maxByteCount,
        store.getScheduler().getBackgroundExecutor()::execute);
  }

  /** Like the other form, but every long computation of the scan runs on {@code executor}. */
  public CompletableFuture<FilePage> scanFiles(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      ByteString resumeToken,
      int maxByteCount,
      ScanExecutor executor) {
    return Futures.callOperation(
        () ->
            new InheritedStatistics(sources, store)
                .scanFiles(
                    predicate, statistics, resumeToken.toByteArray(), maxByteCount, executor));
  }

  /**
   * Returns what turns the result of {@link #scanFiles} at {@code baseVersion} into this index's.
   * It reads no storage, and yields empty if the changes are many or are no longer in memory.
   *
   * @param baseVersion at most the version that this index represents
   * @param baseDigest the digest of all files at {@code baseVersion}. If it is not, the caller has
   *     read another table, and the result is empty.
   */
  public CompletableFuture<Optional<FileDelta>> scanDelta(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      long baseVersion,
      long baseDigest,
      ScanExecutor executor) {
    return base.history()
        .findIndexes(baseVersion, sources.tail())
        .filter(indexes -> findDigest(indexes, baseVersion) == baseDigest)
        .map(
            indexes ->
                new DeltaScan(predicate, statistics, sources.specs(), store, executor)
                    .scanChanges(indexes, baseVersion)
                    .thenCompose(
                        delta ->
                            delta.isEmpty()
                                ? CompletableFuture.completedFuture(delta)
                                : new InheritedStatistics(sources, store)
                                    .completeDelta(delta.get(), predicate, statistics)))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Passes every file, with {@code statistics}, to {@code visitor} on the background executor. */
  public CompletableFuture<Void> visitFiles(
      StatisticsSelection statistics, Consumer<DataFile> visitor) {
    ByteString[] resumeToken = {ByteString.EMPTY};
    return Futures.repeatStep(
        () ->
            scanFiles(
                    BoundPredicate.ALWAYS_TRUE, statistics, resumeToken[0], VISITED_PAGE_BYTE_COUNT)
                .thenApplyAsync(
                    page -> {
                      page.files().forEach(visitor);
                      resumeToken[0] = page.resumeToken();
                      return !resumeToken[0].isEmpty();
                    },
                    store.getScheduler().getBackgroundExecutor()));
  }

  /** Returns those of {@code files} that are no copy of a live file, sorted and distinct. */
  public CompletableFuture<List<DataFile>> findMissing(List<DataFile> files) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return TaskDispatcher.runUrgentTask(
        store,
        files.size() > TaskDispatcher.MAX_INLINE_FILE_COUNT / 4,
        () -> new FileLookup(files, store).findMissing(sources));
  }

  /**
   * Maps {@code files} to their additions, with {@code statistics}. The index has the addition of
   * every live file, and that of a removed file until a checkpoint cancels it.
   */
  public CompletableFuture<Map<DataFile, DataFile>> findAdditions(
      List<DataFile> files, StatisticsSelection statistics) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    return TaskDispatcher.runUrgentTask(
        store,
        files.size() > TaskDispatcher.MAX_INLINE_FILE_COUNT / 4,
        () -> new FileLookup(files, store).findAdditions(sources, statistics));
  }

  /** Returns live {@code files} in their order, with those of {@code statistics} that they omit. */
  public CompletableFuture<List<DataFile>> completeFiles(
      List<DataFile> files, StatisticsSelection statistics) {
    return TaskDispatcher.runUrgentTask(
        store,
        files.size() > TaskDispatcher.MAX_INLINE_FILE_COUNT / 4,
        () -> new InheritedStatistics(sources, store).completeFiles(files, statistics));
  }

  /** Loads and verifies every part that is not cached, without its statistics columns. */
  public CompletableFuture<Void> loadAll() {
    return loadParts(sources.listStoredParts(), part -> StatisticsSelection.NONE);
  }

  /**
   * Writes a checkpoint of this index. Every part that it writes is in the manifest.
   *
   * @param version the table version that this index represents
   * @param layout that of the new parts; if no existing part has it, all are rewritten
   * @param rewriteAll whether to reuse no part, at a cost in proportion to the table
   */
  public CompletableFuture<FileIndexManifest> writeCheckpoint(
      long version, PartLayout layout, PartWriter writer, boolean rewriteAll) {
    checkArgument(version >= lastVersion, "version=%s is before version %s", version, lastVersion);
    IndexWriter indexWriter = new IndexWriter(sources, store, version, layout, writer);
    List<StoredPart> parts = sources.checkpointParts().getParts();
    boolean changesLayout =
        !parts.isEmpty() && parts.stream().noneMatch(part -> part.getLayout() == layout);
    return TaskDispatcher.runInBackground(
        store,
        () ->
            rewriteAll || changesLayout
                ? indexWriter.rewriteAll()
                : indexWriter.writeIncrement(base.mergeCredit()));
  }

  /**
   * Loads the parts of {@code manifest} that warm scans would otherwise wait for after a rebase.
   */
  public CompletableFuture<Void> prefetchParts(FileIndexManifest manifest) {
    return TaskDispatcher.runInBackground(
        store, () -> loadParts(findReplacementParts(manifest), this::findUsedStatistics));
  }

  /**
   * Returns an index with the same files that builds on {@code manifest}, without I/O. A manifest
   * from before this index's checkpoint or drop is ignored.
   */
  public FileIndex rebaseOnManifest(FileIndexManifest manifest) {
    return rebaseOnManifest(manifest, store);
  }

  /** Like the other form, for a manifest whose parts {@code nextStore} reads. */
  public FileIndex rebaseOnManifest(FileIndexManifest manifest, PartStore nextStore) {
    long version = manifest.getVersion();
    if (version < base.version()) {
      return this;
    }
    checkArgument(
        manifest.getDigest() == sumDigests(manifest.getPartsList()),
        "The file manifest of version=%s has another digest than its parts",
        version);
    Tail tail = sources.tail().dropThrough(version);
    List<PartitionSpec> specs = FileSpecs.addParts(sources.specs(), manifest.getPartsList());
    // An index that has applied no entry is being opened, and takes its files from the manifest.
    boolean isOpening = lastVersion == 0;
    ChangeHistory history =
        isOpening
            ? ChangeHistory.startAfter(version)
            : base.history().appendChanges(sources.tail().listThrough(version), nextStore);
    return new FileIndex(
        nextStore,
        new Base(version, manifest.getMergeCredit(), history),
        new IndexSegments(PartSet.fromManifest(manifest), tail, specs),
        Math.max(lastVersion, version),
        isOpening ? manifest.getDigest() : digest);
  }

  /** Returns the cache keys of the checkpoint's parts, of later staged parts and of the history. */
  public List<String> listReferencedKeys() {
    return Stream.concat(
            sources.listStoredParts().stream().map(part -> part.getReference().getKey()),
            base.history().intervals().stream().map(ChangeHistory.Interval::key))
        .toList();
  }

  static long sumDigests(List<PartReference> parts) {
    long digest = 0;
    for (PartReference part : parts) {
      digest += part.getFiles().getDigest();
    }
    return digest;
  }

  /** Returns the digest at {@code version}, given the {@code indexes} of all later changes. */
  private long findDigest(List<ChangeIndex> indexes, long version) {
    return indexes.isEmpty()
        ? digest
        : indexes.get(0).getChanges().get(indexes.get(0).countThrough(version)).priorDigest();
  }

  private List<StoredPart> findReplacementParts(FileIndexManifest manifest) {
    List<StoredPart> current = sources.listStoredParts();
    List<StoredPart> resident =
        current.stream().filter(part -> part.isResident(StatisticsSelection.NONE, store)).toList();
    if (resident.isEmpty()) {
      return List.of();
    }
    Set<String> nextKeys = new HashSet<>(listPartKeys(manifest));
    PartSet replaced =
        new PartSet(
            resident.stream()
                .filter(part -> !nextKeys.contains(part.getReference().getKey()))
                .toList());
    current.forEach(part -> nextKeys.remove(part.getReference().getKey()));
    boolean isMostlyResident = 2 * resident.size() > current.size();
    return manifest.getPartsList().stream()
        .filter(part -> nextKeys.contains(part.getKey()))
        .map(part -> new StoredPart(part, false))
        .filter(
            part ->
                isMostlyResident
                    || part.getTier() < MergePlanner.FIRST_LARGE_TIER
                    || !replaced.findOverlapping(List.of(part.getRange())).isEmpty())
        .toList();
  }

  /** Returns the columns that scans have loaded in the key range of {@code replacement}. */
  private StatisticsSelection findUsedStatistics(StoredPart replacement) {
    return StatisticsSelection.of(
        sources.findOverlapping(List.of(replacement.getRange())).stream()
            .flatMap(part -> part.listResidentFieldIds(store).stream())
            .toList());
  }

  private CompletableFuture<Void> loadParts(
      List<StoredPart> parts, Function<StoredPart, StatisticsSelection> selectStatistics) {
    // The results are dropped, so that parts can be evicted while later ones load.
    return Futures.mapConcurrently(
            parts,
            LOAD_CONCURRENCY,
            part ->
                part.loadFiles(selectStatistics.apply(part), store, LoadPriority.BULK)
                    .thenAccept(files -> {}))
        .thenAccept(unused -> {});
  }
}
