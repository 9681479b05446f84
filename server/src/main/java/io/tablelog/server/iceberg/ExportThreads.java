package io.tablelog.server.iceberg;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The thread pools that all tables' exports and plans share.
 *
 * @param updates each runs one export that clients wait for, and mostly blocks
 * @param encoders encode those exports' manifests, on few enough processors not to delay commits
 * @param replacements one thread for the periodic full exports, which encodes their manifests too
 * @param planners validate plan requests, and encode the small responses
 */
record ExportThreads(
    ExecutorService updates,
    ExecutorService encoders,
    ExecutorService replacements,
    ExecutorService planners)
    implements AutoCloseable {
  private static final int MAX_CONCURRENT_EXPORT_COUNT = 32;

  static ExportThreads createExecutor() {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    return new ExportThreads(
        createPool("update", MAX_CONCURRENT_EXPORT_COUNT),
        createPool("encoder", threadCount),
        createPool("replacement", 1),
        createPool("planner", threadCount));
  }

  @Override
  public void close() {
    List.of(updates, encoders, replacements, planners).forEach(ExecutorService::shutdownNow);
  }

  private static ExecutorService createPool(String name, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount,
        new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("tablelog-export-" + name + "-%d")
            .build());
  }
}
