package io.tablelog.promisecheck.history;

/** One table row. Rows need not be unique. */
public record Row(int partition, long id, long value) {}
