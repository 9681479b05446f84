package io.tablelog.enginebench.check;

/**
 * One batch of a table's history. The batches of a group are adjacent, and share a version.
 *
 * @param writerId a job's name, or any other text for a commit that changes no row of a job
 * @param fileCountChange the number of added files minus that of removed files
 */
public record Commit(
    long version,
    String writerId,
    long batchNumber,
    long timestampMs,
    long addedRowCount,
    long fileCountChange) {}
