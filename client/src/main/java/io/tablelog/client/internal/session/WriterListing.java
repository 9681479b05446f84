package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.BatchId;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lists the writer ids of an incarnation, apart from the generated ones, in descending order. */
public record WriterListing(
    Function<ReadRequest.Builder, CompletableFuture<ReadResponse>> sendRead,
    String table,
    long incarnation) {
  public CompletableFuture<List<String>> listWriterIds(String prefix) {
    return collectWriterIds(ReadRequest.newBuilder(), prefix, new ArrayList<>())
        .thenApply(
            writerIds ->
                writerIds.stream().filter(writerId -> !BatchId.isGenerated(writerId)).toList());
  }

  private CompletableFuture<List<String>> collectWriterIds(
      ReadRequest.Builder selection, String prefix, List<String> writerIds) {
    String upperBound =
        writerIds.isEmpty()
            ? prefix
                + Character.toString(Character.MAX_CODE_POINT).repeat(BatchId.MAX_WRITER_ID_LENGTH)
            : writerIds.get(writerIds.size() - 1);
    // The bound skips the generated ids, whose count grows with the number of commits.
    // It may be reserved or too long for a BatchId.
    BatchKey bound =
        BatchKey.newBuilder()
            .setIncarnation(incarnation)
            .setWriterId(BatchId.isGenerated(upperBound) ? BatchId.GENERATED_PREFIX : upperBound)
            .build();
    return sendRead
        .apply(selection.setIncludesPrecedingWriters(true).setBatch(bound))
        .thenCompose(
            response -> {
              // An empty list is ambiguous. Exactly the releases that list writer ids set
              // log_checksum.
              checkState(
                  response.hasLogChecksum(),
                  "The server of table %s cannot list writer ids; upgrade the servers before their clients",
                  table);
              List<String> matches =
                  response.getPrecedingWriterIdsList().stream()
                      .filter(writerId -> writerId.startsWith(prefix))
                      .toList();
              writerIds.addAll(matches);
              return matches.isEmpty() || matches.size() < response.getPrecedingWriterIdsCount()
                  ? completedFuture(writerIds)
                  : collectWriterIds(
                      TableSession.selectAtLeast(response.getVersion()), prefix, writerIds);
            });
  }
}
