package io.tablelog.client;

/** A table that was dropped as {@code name}. Its versions may have expired. */
public record DroppedTable(String name, String directory) {}
