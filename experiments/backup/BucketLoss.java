import io.tablelog.client.*;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * The jobs of the script {@code run}. "write JOURNAL MERGE_FILE_COUNT" runs 300 streams, and a large
 * commit every 30 s, until it is killed. "rerun JOURNAL" repeats every batch that was started.
 */
public final class BucketLoss {
  private static final int STREAM_COUNT = 300;
  private static final int INTERVAL_MS = 10_000;
  private static final byte[] PAYLOAD = new byte[32 << 10];

  public static void main(String[] arguments) throws Exception {
    new Random(1).nextBytes(PAYLOAD);
    Catalog catalog = Catalog.openWarehouse(System.getenv("TABLELOG_WAREHOUSE"));
    Table table = catalog.loadTable("tags");
    Path journal = Path.of(arguments[1]);
    if (arguments[0].equals("write")) {
      writeBatches(table, journal, Integer.parseInt(arguments[2]));
    } else {
      rerunBatches(table, journal);
      System.exit(0);
    }
  }

  private static void writeBatches(Table table, Path journal, int mergeFileCount) throws Exception {
    var output = new java.io.PrintStream(Files.newOutputStream(journal), true);
    for (int stream = 0; stream < STREAM_COUNT + Math.min(1, mergeFileCount); stream++) {
      boolean isMerge = stream == STREAM_COUNT;
      String writerId = "w" + stream;
      int fileCount = isMerge ? mergeFileCount : 2;
      long startMs = System.currentTimeMillis() + (long) stream * INTERVAL_MS / STREAM_COUNT;
      new Thread(() -> {
        for (int batch = 0; ; batch++) {
          long dueMs = startMs + (long) batch * INTERVAL_MS * (isMerge ? 3 : 1);
          java.util.concurrent.locks.LockSupport.parkUntil(dueMs);
          output.println("start " + writerId + " " + batch + " " + fileCount);
          long version = commitBatch(table, writerId, batch, fileCount).version();
          output.println("commit " + version + " " + System.currentTimeMillis());
        }
      }).start();
    }
  }

  private static void rerunBatches(Table table, Path journal) throws Exception {
    commitBatch(table, "probe", 0, 1);
    System.out.println("first_commit_ms " + System.currentTimeMillis());
    Map<String, Long> expectedCounts = new HashMap<>(Map.of("probe-0", 1L));
    List<Callable<Boolean>> reruns = new ArrayList<>();
    for (String line : Files.readAllLines(journal)) {
      String[] words = line.split(" ");
      if (words[0].equals("start")) {
        int batch = Integer.parseInt(words[2]);
        expectedCounts.put(words[1] + "-" + batch, Long.parseLong(words[3]));
        reruns.add(() -> table.findBatch(BatchId.of(words[1], batch)).isPresent()
            || commitBatch(table, words[1], batch, Integer.parseInt(words[3])).duplicate());
      }
    }
    int duplicateCount = 0;
    for (Future<Boolean> result : Executors.newFixedThreadPool(64).invokeAll(reruns)) {
      duplicateCount += result.get() ? 1 : 0;
    }
    long fileCount = 0;
    for (var expected : expectedCounts.entrySet()) {
      int found = table.getSnapshot(java.time.Duration.ofMinutes(1))
          .scanFiles(Predicates.equal("tag", expected.getKey())).size();
      if (found != expected.getValue()) {
        throw new AssertionError(expected + " has fileCount=" + found);
      }
      fileCount += found;
    }
    if (table.getSnapshot().getFileCount() != fileCount) {
      throw new AssertionError("The table has files of no batch");
    }
    System.out.printf("%d batches are there exactly once; %d were duplicates%n", reruns.size(), duplicateCount);
  }

  private static Committed commitBatch(Table table, String writerId, int batch, int fileCount) {
    try (Append append = table.beginAppend()) {
      List<CompletableFuture<Void>> uploads = new ArrayList<>();
      for (int index = 0; index < fileCount; index++) {
        String path = append.getFileAllocator().allocatePath();
        uploads.add(table.getObjectStore().putObject(path, PAYLOAD));
        if (index >= 64) {
          uploads.get(index - 64).join();
        }
        append.addFiles(List.of(DataFile.builder().setPath(path).setByteCount(PAYLOAD.length).setRowCount(1)
            .addPartitionValue(table.getDefinition().getPartitionFieldIds().get(0), Value.ofString(writerId + "-" + batch))
            .build()));
      }
      uploads.forEach(CompletableFuture::join);
      return append.commitBatch(BatchId.of(writerId, batch));
    }
  }
}
