package io.tablelog.iceberg.export;

import io.tablelog.iceberg.metadata.LoadResponse;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An export that one server has derived from a base export, for its loads.
 *
 * @param generation that of the base export
 * @param retainedVersion the oldest version that the response may have a snapshot of
 * @param largeCommitTime the time of the next commit, if only a later base export can have it
 * @param response completes when all objects that it names are stored
 */
record ServedExport(
    Export export,
    ExportLease lease,
    long generation,
    long retainedVersion,
    Optional<Instant> largeCommitTime,
    CompletableFuture<LoadResponse> response) {}
