package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.service.RequestContext;
import java.util.concurrent.CompletableFuture;

/**
 * The table that a plan request names. The request's client may have loaded an earlier table of
 * that name, whose snapshot ids also start at 1.
 *
 * @param predecessorVersion the highest version of such a table, or 0 if none had the name
 */
public record PlannedTable(TableEngine engine, String name, long predecessorVersion) {
  boolean hasPredecessor() {
    return predecessorVersion > 0;
  }

  /** Returns the text by which a plan task identifies this table among those of its name. */
  String getTaskLabel() {
    return hasPredecessor() ? engine.getName() : "";
  }

  void checkTaskLabel(String label) {
    checkArgument(
        label.equals(getTaskLabel()),
        "Another table has taken the name %s since the plan began; load it again",
        name);
  }

  /** Fails if {@code snapshotId} may be a predecessor's, and this table had another name then. */
  CompletableFuture<Void> checkSnapshot(long snapshotId, RequestContext context) {
    return snapshotId > predecessorVersion
        ? completedFuture(null)
        : checkNoRenameAfter(snapshotId, ReadRequest.getDefaultInstance(), context);
  }

  /** Visits the alterations up to the version that {@code last} selects, since a rename is one. */
  private CompletableFuture<Void> checkNoRenameAfter(
      long snapshotId, ReadRequest last, RequestContext context) {
    return engine
        .readSnapshot(last, context)
        .thenApply(ReadResponse::getDefinitionVersion)
        .thenCompose(
            version ->
                version <= snapshotId
                    ? completedFuture(null)
                    : checkNotRename(snapshotId, version, context)
                        .thenCompose(
                            unused ->
                                checkNoRenameAfter(
                                    snapshotId,
                                    ReadRequest.newBuilder().setVersion(version - 1).build(),
                                    context)));
  }

  private CompletableFuture<Void> checkNotRename(
      long snapshotId, long version, RequestContext context) {
    ChangesRequest request =
        ChangesRequest.newBuilder()
            .setAcceptsRedacted(true)
            .setAfterVersion(version - 1)
            .setThroughVersion(version)
            .build();
    return engine
        .readChanges(request, context)
        .thenAccept(
            page -> {
              if (page.getEntries(0).getEntry().hasNaming()) {
                throw new UnsupportedPlanException(
                    "snapshot-id=%d may belong to an earlier table with the name %s. Load the table again, or plan from manifests"
                        .formatted(snapshotId, name));
              }
            });
  }
}
