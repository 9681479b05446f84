package io.tablelog.client;

/** The sums over the files of one version. {@code rowCount} excludes deleted rows. */
public record TableTotals(long fileCount, long rowCount, long deletedRowCount, long byteCount) {}
