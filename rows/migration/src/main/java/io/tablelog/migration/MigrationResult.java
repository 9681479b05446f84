package io.tablelog.migration;

import java.util.List;
import java.util.Map;

/**
 * The outcome of a run.
 *
 * @param version the table's version, which has the rows of {@code sourceSnapshotId}
 * @param sourceSnapshotId Delta's version, or Iceberg's snapshot id; -1 if there is none
 * @param duplicate whether the run had nothing to commit
 * @param streamPositions after an adoption, the source's highest batch number of each writer id
 */
public record MigrationResult(
    long version,
    long sourceSnapshotId,
    boolean duplicate,
    long addedFileCount,
    long removedFileCount,
    Map<String, Long> streamPositions,
    List<String> warnings) {}
