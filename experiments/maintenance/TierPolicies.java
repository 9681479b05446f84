import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongToIntFunction;

/** Simulates compaction policies on one streamed partition. A file is its row count. */
public final class TierPolicies {
  private static final long TARGET_BYTE_COUNT = 128L << 20;
  private static final int APPEND_COUNT = 200_000;

  /** Returns how many of the smallest files to combine. */
  private interface Policy {
    int selectFiles(List<Long> ascending, Stream stream);
  }

  private record Stream(long footerSize, long rowSize, long minRowCount, int spread, int filesPerStep) {
    long getSize(long rowCount) {
      return footerSize + rowSize * rowCount;
    }
  }

  public static void main(String[] arguments) {
    Map<String, Policy> policies = new LinkedHashMap<>();
    policies.put("similar sizes", TierPolicies::selectSimilarSizes);
    policies.put("bytes, 20", (files, stream) -> selectTiers(files, 20, rows -> computeTier(stream.getSize(rows), 20)));
    for (int fanIn : new int[] {4, 10, 20, 32}) {
      policies.put("rows, " + fanIn, (files, stream) -> selectTiers(files, fanIn, rows -> computeTier(rows, fanIn)));
    }
    for (Stream stream :
        List.of(
            new Stream(0, 50, 200, 1, 1),
            new Stream(0, 50, 200, 1, 150),
            new Stream(7000, 15, 200, 1, 3),
            new Stream(3000, 100, 10, 1000, 1))) {
      System.out.println(stream);
      policies.forEach((name, policy) -> System.out.println("  " + name + ": " + simulateStream(stream, policy)));
    }
  }

  private static String simulateStream(Stream stream, Policy policy) {
    Random random = new Random(1);
    List<Long> files = new ArrayList<>();
    double appendedBytes = 0, appendedRows = 0, writtenBytes = 0, writtenRows = 0;
    int maxFileCount = 0;
    for (int count = 1; count <= APPEND_COUNT; count++) {
      long rowCount = (long) (stream.minRowCount * Math.pow(stream.spread, random.nextDouble()));
      files.add(rowCount);
      appendedRows += rowCount;
      appendedBytes += stream.getSize(rowCount);
      if (count % stream.filesPerStep == 0) {
        files.sort(null);
        boolean isFull = files.stream().mapToLong(stream::getSize).sum() >= TARGET_BYTE_COUNT * 7 / 8;
        List<Long> selected = files.subList(0, isFull ? files.size() : policy.selectFiles(files, stream));
        if (selected.size() > 1) {
          long output = selected.stream().mapToLong(Long::longValue).sum();
          selected.clear();
          writtenRows += output;
          writtenBytes += stream.getSize(output);
          if (stream.getSize(output) <= TARGET_BYTE_COUNT / 2) {
            files.add(output);
          }
        }
        maxFileCount = Math.max(maxFileCount, files.size());
      }
    }
    return "bytes x%.1f, rows x%.1f, at most %d files after a step"
        .formatted(writtenBytes / appendedBytes, writtenRows / appendedRows, maxFileCount);
  }

  /** The policy of the first release. */
  private static int selectSimilarSizes(List<Long> ascending, Stream stream) {
    int selectedCount = 0;
    long smallerSize = 0;
    for (int index = 0; index < ascending.size(); index++) {
      long size = stream.getSize(ascending.get(index));
      if (size <= Math.max(1 << 20, 2 * smallerSize)) {
        selectedCount = index + 1;
      }
      smallerSize += size;
    }
    return selectedCount;
  }

  private static int selectTiers(List<Long> ascending, int fanIn, LongToIntFunction getTier) {
    int selectedCount = 0;
    int outputTier = -1;
    long rowCount = 0;
    for (int start = 0, end = 0; start < ascending.size(); start = end) {
      int tier = getTier.applyAsInt(ascending.get(start));
      while (end < ascending.size() && getTier.applyAsInt(ascending.get(end)) == tier) {
        rowCount += ascending.get(end++);
      }
      if (end - start + (tier == outputTier ? 1 : 0) >= fanIn) {
        selectedCount = end;
        outputTier = getTier.applyAsInt(rowCount);
      }
    }
    return selectedCount;
  }

  private static int computeTier(long value, int fanIn) {
    return value < fanIn ? 0 : 1 + computeTier(value / fanIn, fanIn);
  }
}
