package io.tablelog.spark.parquet;

/** The rows from index {@code start} up to, but excluding, {@code end}. */
public record RowInterval(long start, long end) {}
