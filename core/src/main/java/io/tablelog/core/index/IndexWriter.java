package io.tablelog.core.index;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the parts of one checkpoint and builds its manifest. */
final class IndexWriter {
  private static final int JOB_CONCURRENCY = 2;
  private static final int REMAINDER_JOB_CONCURRENCY = 8;

  private final IndexSegments sources;
  private final long version;
  private final PartLayout layout;
  private final PartWriter writer;
  private final PartStore store;
  private final List<PartReference> parts = new ArrayList<>();
  private byte[] rewritePosition = KeyRange.ALL.start();

  /** {@code store} reads {@code sources}. Only a full rewrite may use a writer of another store. */
  IndexWriter(
      IndexSegments sources, PartStore store, long version, PartLayout layout, PartWriter writer) {
    this.layout = layout;
    this.sources = sources;
    this.version = version;
    this.writer = writer;
    this.store = store;
  }

  /** Writes the tail, and reuses the parts that {@link MergePlanner} does not merge. */
  CompletableFuture<FileIndexManifest> writeIncrement(long credit) {
    MergePlanner.Plan plan = MergePlanner.planMerges(sources, credit, store);
    plan.keptParts().forEach(part -> parts.add(part.getReference()));
    return runJobs(plan.jobs(), JOB_CONCURRENCY)
        .thenCompose(unused -> runJobs(plan.remainderJobs(), REMAINDER_JOB_CONCURRENCY))
        .thenApply(unused -> buildManifest(plan.credit()));
  }

  /** Writes all live files as one sorted run that reuses no part. */
  CompletableFuture<FileIndexManifest> rewriteAll() {
    long byteCount =
        Source.sumByteCounts(sources.listStoredParts())
            + Source.sumByteCounts(sources.tail().getSegments());
    int tier = MergePlanner.computeTier(byteCount, store);
    return Futures.repeatStep(() -> rewriteNextPage(tier)).thenApply(unused -> buildManifest(0));
  }

  private CompletableFuture<Void> runJobs(List<MergeJob> jobs, int concurrency) {
    return Futures.mapConcurrently(
            jobs,
            concurrency,
            job -> job.writeOutput(layout, writer, new InheritedStatistics(sources, store)))
        .thenAccept(outputs -> outputs.forEach(parts::addAll));
  }

  private CompletableFuture<Boolean> rewriteNextPage(int tier) {
    int pageByteCount = (int) (IndexSegments.computeWorkingByteCount(store) / 4);
    return new InheritedStatistics(sources, store)
        .scanFiles(
            BoundPredicate.ALWAYS_TRUE,
            StatisticsSelection.ALL,
            rewritePosition,
            pageByteCount,
            store.getScheduler().getBackgroundExecutor()::execute)
        .thenCompose(page -> TaskDispatcher.runInBackground(store, () -> writePage(page, tier)));
  }

  private CompletableFuture<Boolean> writePage(FilePage page, int tier) {
    rewritePosition = page.resumeToken().toByteArray();
    FileMerger.Input files = FileMerger.Input.wrapList(page.files(), false);
    List<FilePart> run = PartBuilder.mergeInputs(List.of(files), layout, store);
    return PartCodec.writeParts(run, MergeJob.chooseTier(run, tier, store), layout, writer)
        .thenApply(
            written -> {
              parts.addAll(written);
              return !page.resumeToken().isEmpty();
            });
  }

  private FileIndexManifest buildManifest(long credit) {
    // Readers sort the parts, which takes linear time if they are in order.
    parts.sort(
        Comparator.comparing(
            part -> part.getFiles().getFirstKey(), ByteString.unsignedLexicographicalComparator()));
    return FileIndexManifest.newBuilder()
        .setVersion(version)
        .setDigest(FileIndex.sumDigests(parts))
        .addAllParts(parts)
        .setMergeCredit(credit)
        .build();
  }
}
