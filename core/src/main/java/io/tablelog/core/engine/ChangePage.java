package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.commit.FormatRules;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of entries from the log. Entries stay readable after retention, but those up to
 * the baseline are redacted. Those are not filtered: a file whose addition is already redacted
 * matches any predicate, and its removal might not.
 */
final class ChangePage {
  private static final int FULL_BYTE_COUNT = 2 << 20;
  private static final int MAXIMUM_OBJECT_COUNT = 1024;

  private final ChangesRequest request;
  private final @Nullable BoundPredicate predicate;
  private final ChangesResponse.Builder response = ChangesResponse.newBuilder();
  private final long baselineVersion;
  private int byteCount;
  private long lastRedactedSequence;

  private ChangePage(ChangesRequest request, long baselineVersion) {
    this.baselineVersion = baselineVersion;
    this.request = request;
    this.predicate =
        request.hasPredicate()
            ? DisjunctionIndex.indexPredicate(
                PredicateCodec.decodePredicate(request.getPredicate()))
            : null;
    response.setThroughVersion(request.getAfterVersion());
  }

  static CompletableFuture<ChangesResponse> readPage(
      ChangesRequest request, TableState head, LogReader log) {
    FormatRules.checkRead(request, head.getHeader().getFormat());
    long afterVersion = request.getAfterVersion();
    long throughVersion = request.getThroughVersion();
    if (afterVersion < 0 || afterVersion > throughVersion || throughVersion > head.getVersion()) {
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          "The versions after %d through %d are not a range within the log, which ends at version %d"
              .formatted(afterVersion, throughVersion, head.getVersion()));
    }
    ChangePage page = new ChangePage(request, log.getBaseline().getVersion());
    if (afterVersion == throughVersion) {
      return completedFuture(page.response.build());
    }
    return LogSearch.findVersion(log, head.getSequence(), afterVersion + 1)
        .thenCompose(
            first -> {
              // Most objects hold an entry, so a short range is not read far past its end.
              long objectCount =
                  Math.min(MAXIMUM_OBJECT_COUNT, 2 * (throughVersion - afterVersion) - 1);
              return log.visitRange(
                  first,
                  Math.min(head.getSequence(), first + objectCount - 1),
                  file -> completedFuture(page.addEntries(file)));
            })
        // A stale head does not name the baseline of an object that has just been redacted.
        .thenCompose(
            unused ->
                page.lastRedactedSequence > log.getBaseline().getSequence()
                    ? LogSearch.findHead(log, head.getSequence(), 1)
                    : completedFuture(head.getSequence()))
        .thenApply(unused -> log.getBaseline())
        .thenCompose(
            baseline ->
                page.hasFilteredEntriesOf(baseline)
                    ? readPage(request, head, log)
                    : completedFuture(page.buildResponse(baseline)));
  }

  private boolean hasFilteredEntriesOf(Baseline baseline) {
    return predicate != null
        && Math.min(baseline.getVersion(), response.getThroughVersion())
            > Math.max(baselineVersion, request.getAfterVersion());
  }

  private ChangesResponse buildResponse(Baseline baseline) {
    if (request.getAfterVersion() >= baseline.getVersion()) {
      return response.build();
    }
    if (!request.getAcceptsRedacted()) {
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          "version=%d has expired, and the changes up to version %d are redacted"
              .formatted(request.getAfterVersion(), baseline.getVersion()));
    }
    return response.setBaseline(baseline).build();
  }

  /** Returns whether the page needs more objects. */
  private boolean addEntries(LogFile file) {
    if (file.body().hasRedaction()) {
      lastRedactedSequence = file.getSequence();
    }
    for (Entry entry : file.getEntries()) {
      if (entry.getVersion() > request.getAfterVersion() && !isComplete()) {
        Entry selected =
            predicate != null && isFilterable(entry) ? filterEntry(entry, predicate) : entry;
        if (selected != null) {
          byteCount += selected.getSerializedSize();
          response.addEntries(
              TimestampedEntry.newBuilder()
                  .setEntry(selected)
                  .setTimestampMs(file.body().getTimestampMs())
                  .setLogSequence(file.getSequence()));
        }
        response.setThroughVersion(entry.getVersion());
      }
    }
    return !isComplete();
  }

  /** An entry of another incarnation tells the client that its table was dropped. */
  private boolean isFilterable(Entry entry) {
    long incarnation = request.getPredicateIncarnation();
    return entry.hasData()
        && entry.getVersion() > baselineVersion
        && (incarnation == 0 || entry.getBatch().getIncarnation() == incarnation);
  }

  private boolean isComplete() {
    return byteCount >= FULL_BYTE_COUNT
        || response.getThroughVersion() == request.getThroughVersion();
  }

  private static @Nullable Entry filterEntry(Entry entry, BoundPredicate predicate) {
    FileSet added = filterEntry(entry.getData().getAdded(), predicate);
    FileSet removed = filterEntry(entry.getData().getRemoved(), predicate);
    DataChange.Builder change = entry.getData().toBuilder().setAdded(added).setRemoved(removed);
    return isEmpty(added) && isEmpty(removed) ? null : entry.toBuilder().setData(change).build();
  }

  /** Keeps the totals of the whole set. */
  private static FileSet filterEntry(FileSet files, BoundPredicate predicate) {
    return files.toBuilder()
        .setInlineFiles(
            FileList.of(
                    FileList.fromBytes(files.getInlineFiles()).stream()
                        .filter(predicate::mayMatch)
                        .toList())
                .toBytes())
        .clearParts()
        .addAllParts(
            files.getPartsList().stream()
                .filter(part -> FileSets.mayMatch(part, predicate))
                .toList())
        .build();
  }

  private static boolean isEmpty(FileSet files) {
    return files.getInlineFiles().isEmpty() && files.getPartsCount() == 0;
  }
}
