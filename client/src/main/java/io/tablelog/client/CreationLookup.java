package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.service.TableService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the original commit of a statement that creates or replaces a table. If the definition was
 * unchanged at the time, that commit may be a plain overwrite, whose batch belongs to one
 * incarnation.
 */
record CreationLookup(TableService service, String table, BatchId batch, String operation) {
  CompletableFuture<Optional<Committed>> findDuplicate() {
    return lookUpBatch(TableSession.NO_INCARNATION)
        .thenCompose(
            head ->
                head.hasBatch() || !head.getExists()
                    ? confirmDuplicate(head)
                        .thenApply(found -> found.map(TableCreation::includeFiles))
                    : searchIncarnation(head.getIncarnation()));
  }

  /** Searches {@code incarnation}, and then the retained ones that it replaced. */
  private CompletableFuture<Optional<Committed>> searchIncarnation(long incarnation) {
    return lookUpBatch(incarnation)
        .thenCompose(
            response ->
                response.hasBatch() || incarnation <= response.getOldestRetainedVersion()
                    ? confirmDuplicate(response)
                    : searchPredecessor(incarnation));
  }

  /** A replacement is a drop and a create in one log object. */
  private CompletableFuture<Optional<Committed>> searchPredecessor(long incarnation) {
    return service
        .readChanges(
            ChangesRequest.newBuilder()
                .setTable(table)
                .setAfterVersion(incarnation - 2)
                .setThroughVersion(incarnation)
                .build())
        .thenCompose(
            page -> {
              TimestampedEntry drop = page.getEntries(0);
              return page.getEntriesCount() == 2
                      && page.getEntries(1).getLogSequence() == drop.getLogSequence()
                  ? searchIncarnation(drop.getEntry().getBatch().getIncarnation())
                  : completedFuture(Optional.empty());
            });
  }

  private CompletableFuture<ReadResponse> lookUpBatch(long incarnation) {
    return service.readSnapshot(
        ReadRequest.newBuilder().setTable(table).setBatch(batch.toKey(incarnation)).build());
  }

  private CompletableFuture<Optional<Committed>> confirmDuplicate(ReadResponse response) {
    return BatchHistory.findDuplicate(service, table, response, batch, operation);
  }
}
