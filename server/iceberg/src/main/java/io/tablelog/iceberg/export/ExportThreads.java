package io.tablelog.iceberg.export;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * The thread pools that all tables' exports and plans share. A task waits only for later pools.
 *
 * @param requests each does the work that a client waits for, and mostly blocks
 * @param publications each updates one table's base export, and mostly blocks
 * @param versions each exports an old version or a standalone table, which can take long
 * @param scanners each reads one segment's files from the index, for a task of the first three
 * @param encoders encode manifests and delete files, on few enough processors not to delay commits
 * @param planners validate plan requests, and encode the small responses
 */
public record ExportThreads(
    ExecutorService requests,
    ExecutorService publications,
    ExecutorService versions,
    ExecutorService scanners,
    ExecutorService encoders,
    ExecutorService planners)
    implements AutoCloseable {
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;
  private static final int MAX_CONCURRENT_PUBLICATION_COUNT = 8;
  private static final int MAX_CONCURRENT_VERSION_COUNT = 2;

  public static ExportThreads createPools() {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    return new ExportThreads(
        Executors.newFixedThreadPool(MAX_CONCURRENT_REQUEST_COUNT, createFactory("request")),
        Executors.newFixedThreadPool(MAX_CONCURRENT_PUBLICATION_COUNT, createFactory("publisher")),
        Executors.newFixedThreadPool(MAX_CONCURRENT_VERSION_COUNT, createFactory("version")),
        Executors.newCachedThreadPool(createFactory("scanner")),
        Executors.newFixedThreadPool(threadCount, createFactory("encoder")),
        Executors.newFixedThreadPool(threadCount, createFactory("planner")));
  }

  /** Queued tasks still run, because other tasks may be blocked on their results. */
  @Override
  public void close() {
    List.of(requests, publications, versions, scanners, encoders, planners)
        .forEach(ExecutorService::shutdown);
  }

  private static ThreadFactory createFactory(String name) {
    return new ThreadFactoryBuilder()
        .setDaemon(true)
        .setNameFormat("tablelog-export-" + name + "-%d")
        .build();
  }
}
