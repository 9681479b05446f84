package io.tablelog.core.index;

import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.UnnumberedFiles;
import io.tablelog.core.format.Lineage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Prints the lowest processor time of 15 rounds of sorting, hashing and validating files. */
public final class FileOperations {
  private static final int FILE_COUNT = 200_000;
  private static final int ROUND_COUNT = 15;

  /** Keeps the compiler from discarding an operation. */
  static volatile Object lastResult;

  public static void main(String[] arguments) {
    FileList files =
        FileList.of(SyntheticTable.createFiles(FILE_COUNT, 0, 1600, new SplittableRandom(1)));
    measureOperations("as written", files);
    Lineage lineage = Lineage.newBuilder().setAddedVersion(1_000_000).build();
    FileList numbered = UnnumberedFiles.assignLineage(List.of(files), lineage).get(0);
    measureOperations("with row ids", numbered);
    measureOperations("as planned", FileList.projectFiles(StatisticsSelection.NONE, numbered));
  }

  private static void measureOperations(String label, FileList files) {
    System.out.printf(
        "%s: sort %.1f ms, digest %.1f ms, validation %.1f ms%n",
        label,
        measureMillis(() -> PartBuilder.sortFiles(files, false)),
        measureMillis(files::getDigest),
        measureMillis(() -> FileList.fromBytes(files.toBytes())));
  }

  private static double measureMillis(Supplier<Object> operation) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long minNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      lastResult = operation.get();
      minNanos = Math.min(minNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return minNanos / 1e6;
  }
}
