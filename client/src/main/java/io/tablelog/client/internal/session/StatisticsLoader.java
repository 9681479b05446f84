package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.StatisticsLookup;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads the statistics that the descriptions from a scan or from a removal omit. */
public record StatisticsLoader(TableSession session, StatisticsSelection statistics, long version) {
  private static final int REQUEST_BYTE_COUNT = 1 << 20;
  private static final int FILES_PER_REQUEST = 2048;
  private static final int CONCURRENCY = 4;

  /** Completes the statistics of the files that {@code request} restores, or gives a new vector. */
  public static CompletableFuture<List<DataFile>> completeFiles(
      TableSession session,
      List<DataFile> files,
      Predicate<DataFile> isIncomplete,
      CommitRequest request) {
    long restoredVersion = request.getRecord().getEntry().getData().getRestoredVersion();
    long version = restoredVersion != 0 ? restoredVersion : request.getReadVersion();
    return new StatisticsLoader(session, StatisticsSelection.ALL, version)
        .loadStatistics(files, isIncomplete)
        .thenCompose(
            loaded ->
                loaded.stream().anyMatch(isIncomplete)
                    // This read fails if the version has expired. Otherwise the statistics were
                    // lost
                    // with a baseline, or the committer refuses the file.
                    ? session
                        .sendRead(ReadRequest.newBuilder().setVersion(version))
                        .thenApply(unused -> loaded)
                    : completedFuture(loaded));
  }

  /** Returns {@code files} in their order, with {@link #statistics} in those that need them. */
  public CompletableFuture<List<DataFile>> loadStatistics(
      List<DataFile> files, Predicate<DataFile> needsStatistics) {
    List<DataFile> requested = files.stream().filter(needsStatistics).toList();
    if (requested.isEmpty()) {
      return completedFuture(files);
    }
    return Futures.mapConcurrently(
            Lists.partition(requested, FILES_PER_REQUEST),
            CONCURRENCY,
            group -> lookUpFiles(FileList.of(group)))
        .thenApply(
            groups -> {
              Iterator<DataFile> loaded = Iterables.concat(groups).iterator();
              List<DataFile> described = new ArrayList<>(files);
              described.replaceAll(file -> needsStatistics.test(file) ? loaded.next() : file);
              return described;
            });
  }

  private CompletableFuture<List<DataFile>> lookUpFiles(FileList files) {
    List<DataFile> loaded = new ArrayList<>();
    return Futures.repeatStep(
            () ->
                session
                    .readPage(
                        createRequest(files.subList(loaded.size(), files.size())),
                        RequestContext.NONE)
                    .thenApply(
                        page -> {
                          checkState(
                              loaded.addAll(page.getFiles()),
                              "Table %s answered a statistics lookup with no file",
                              session.getName());
                          return loaded.size() < files.size();
                        }))
        .thenApply(unused -> loaded);
  }

  private ReadRequest.Builder createRequest(FileList files) {
    return TableSession.selectStatistics(TableSession.selectAtLeast(version), statistics)
        .setStatisticsLookup(
            StatisticsLookup.newBuilder()
                .setFiles(files.limitByteCount(REQUEST_BYTE_COUNT).toBytes())
                .setVersion(version));
  }
}
