package io.tablelog.connectorfaults;

/**
 * An upsert that sets {@code revision}, which is also its batch number, for every writer's even ids
 * in [{@code startId}, {@code endId}). {@code startId} is even.
 */
record Merge(int revision, long startId, long endId) {
  static final String WRITER_ID = "merge";
}
