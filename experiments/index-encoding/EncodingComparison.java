package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.file.FileList;
import io.tablelog.core.index.PartEncoding.LoadedPart;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Measures each encoding on one thread, alternately, three times. The argument is the file count. */
public final class EncodingComparison {
  private static final int FILES_PER_PARTITION = 125;
  private static final int PARTITIONS_PER_PART = 152;
  private static final int FILES_PER_PART = FILES_PER_PARTITION * PARTITIONS_PER_PART;
  private static final int PLAN_COUNT = 50_000;

  private EncodingComparison() {}

  public static void main(String[] arguments) {
    List<FileList> parts =
        IntStream.range(0, Integer.parseInt(arguments[0]) / FILES_PER_PART)
            .mapToObj(EncodingComparison::createPart)
            .toList();
    for (int repetition = 0; repetition < 3; repetition++) {
      for (PartEncoding encoding :
          List.of(
              new RowEncoding(false),
              new RowEncoding(true),
              new ColumnEncoding(true),
              new ColumnEncoding(false))) {
        measureEncoding(encoding, parts);
      }
    }
  }

  private static FileList createPart(int partIndex) {
    SplittableRandom random = new SplittableRandom(partIndex);
    return FileList.of(
        IntStream.range(partIndex * FILES_PER_PART, (partIndex + 1) * FILES_PER_PART)
            .mapToObj(
                index ->
                    SyntheticTable.createFile(
                        index / FILES_PER_PARTITION, 1 + random.nextInt(100), random))
            .sorted()
            .toList());
  }

  private static void measureEncoding(PartEncoding encoding, List<FileList> parts) {
    long start = System.nanoTime();
    List<List<byte[]>> stored = parts.stream().map(encoding::encodePart).toList();
    long encoded = System.nanoTime();
    List<LoadedPart> loaded = stored.stream().map(encoding::decodePart).toList();
    long decoded = System.nanoTime();
    SplittableRandom random = new SplittableRandom(1);
    long plannedCount = 0;
    for (int plan = 0; plan < PLAN_COUNT; plan++) {
      int from = random.nextInt(PARTITIONS_PER_PART) * FILES_PER_PARTITION;
      LoadedPart part = loaded.get(random.nextInt(loaded.size()));
      plannedCount += part.readFiles(from, from + FILES_PER_PARTITION).size();
    }
    long planned = System.nanoTime();
    checkState(plannedCount == (long) PLAN_COUNT * FILES_PER_PARTITION, "A plan lacks files");
    for (int index = 0; index < parts.size(); index++) {
      checkState(
          loaded.get(index).readFiles(0, FILES_PER_PART).equals(parts.get(index)),
          "Part %s decodes to other files",
          index);
    }
    double fileCount = (double) parts.size() * FILES_PER_PART;
    long storedByteCount =
        stored.stream().flatMap(List::stream).mapToLong(chunk -> chunk.length).sum();
    System.out.printf(
        "%-36s stored %.0f B/file, memory %.0f B/file, encode %d ms, load %d ms,"
            + " cold partition %d KB + %.1f ms, warm partition %.1f us%n",
        encoding,
        storedByteCount / fileCount,
        loaded.stream().mapToLong(LoadedPart::getMemoryByteCount).sum() / fileCount,
        (encoded - start) / 1_000_000,
        (decoded - encoded) / 1_000_000,
        storedByteCount / parts.size() / 1000,
        (decoded - encoded) / 1e6 / parts.size(),
        (planned - decoded) / 1e3 / PLAN_COUNT);
  }
}
