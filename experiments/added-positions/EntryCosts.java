import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Measures what changed deletion vectors cost the log, on descriptions without objects. It uses only
 * the API of 0.2.1, so that it runs on both releases. Arguments: entries|attempts COLUMN_COUNT ...
 */
public final class EntryCosts {
  private static final int KEY_FIELD_ID = 2;
  private static final Predicate KEY_RANGE = Predicates.greaterThan("c0", Value.ofLong(-1));

  private final Random random = new Random(1);
  private final int columnCount;
  private final Table table;

  private EntryCosts(Catalog catalog, int columnCount) {
    this.columnCount = columnCount;
    StringBuilder schema = new StringBuilder("day int");
    for (int column = 0; column < columnCount - 1; column++) {
      schema.append(", c").append(column).append(" bigint");
    }
    table =
        catalog.createTable(
            "t" + System.nanoTime(),
            TableDefinition.parseText(schema.toString(), "day")
                .withProperties(Map.of("maintenance", "false")));
  }

  public static void main(String[] arguments) {
    try (Catalog catalog = Catalog.openWarehouse(System.getenv("TABLELOG_WAREHOUSE"))) {
      for (int index = 0; index < arguments.length; index += 2) {
        EntryCosts costs = new EntryCosts(catalog, Integer.parseInt(arguments[index + 1]));
        if (arguments[index].equals("entries")) {
          costs.measureEntries();
        } else {
          costs.measureAttempts();
        }
      }
    }
    System.exit(0);
  }

  /** Each of 40 commits changes 1,700 of 2,000 files, as a group over 1,000 partitions does. */
  private void measureEntries() {
    addFiles(2000, 2);
    List<Long> commitTimesMs = new ArrayList<>();
    List<Long> scanTimesMs = new ArrayList<>();
    Set<String> earlierKeys = new HashSet<>();
    for (int commit = 0; commit < 60; commit++) {
      if (commit == 20) {
        listLogObjects().forEach(object -> earlierKeys.add(object.key()));
        commitTimesMs.clear();
        scanTimesMs.clear();
      }
      try (Transaction transaction = table.beginTransaction()) {
        List<DataFile> files = transaction.scanFiles(Predicates.alwaysTrue());
        addParts(transaction, drawFiles(files, 1700));
        commitTimesMs.add(measureMs(transaction::commitWithoutBatchId));
      }
      // Another predicate each time, so that no earlier plan answers it.
      Predicate keys = Predicates.greaterThan("c0", Value.ofLong(-2 - commit));
      var snapshot = table.getSnapshot().withStatistics(StatisticsSelection.ALL);
      scanTimesMs.add(measureMs(() -> snapshot.scanFiles(keys)));
    }
    long logByteCount = 0;
    long metadataByteCount = 0;
    for (ObjectInfo object : listLogObjects()) {
      if (!earlierKeys.contains(object.key())) {
        logByteCount += object.key().startsWith("log/") ? object.byteCount() : 0;
        metadataByteCount += object.key().startsWith("metadata/") ? object.byteCount() : 0;
      }
    }
    Collections.sort(commitTimesMs);
    Collections.sort(scanTimesMs);
    System.out.printf(
        "entries columns=%d log_bytes_per_file=%.1f metadata_bytes_per_file=%.1f commit_ms=%d/%d scan_ms=%d/%d%n",
        columnCount,
        logByteCount / (40 * 1700.0),
        metadataByteCount / (40 * 1700.0),
        commitTimesMs.get(20),
        commitTimesMs.get(39),
        scanTimesMs.get(20),
        scanTimesMs.get(39));
  }

  /** A transaction changes 50,000 files, and is refused after others have changed some of them. */
  private void measureAttempts() {
    addFiles(50_000, 125);
    StringBuilder times = new StringBuilder();
    try (Transaction merge = table.beginTransaction()) {
      addParts(merge, merge.scanFiles(KEY_RANGE));
      for (int changedCount : new int[] {100, 8000, 8000, 100, 50_000, 8000, 100}) {
        try (Transaction other = table.beginTransaction()) {
          addParts(other, drawFiles(other.scanFiles(KEY_RANGE), changedCount));
          other.commitWithoutBatchId();
        }
        long attemptMs = measureMs(() -> commitRefused(merge));
        List<DataFile> changedFiles = new ArrayList<>();
        long advanceMs =
            measureMs(
                () -> {
                  for (Change change : merge.advanceReadVersion()) {
                    changedFiles.addAll(change.addedFiles());
                  }
                });
        long editMs = measureMs(() -> addParts(merge, changedFiles));
        times.append(
            " attempt=%d [%d: advance=%d edit=%d]".formatted(attemptMs, changedCount, advanceMs, editMs));
      }
      times.append(" commit=").append(measureMs(merge::commitWithoutBatchId));
    }
    System.out.printf("attempts columns=%d%s%n", columnCount, times);
  }

  private static void commitRefused(Transaction transaction) {
    try {
      transaction.commitWithoutBatchId();
    } catch (CommitConflictException expected) {
      return;
    }
    throw new IllegalStateException("The commit was not refused");
  }

  private List<DataFile> drawFiles(List<DataFile> files, int count) {
    List<DataFile> drawn = new ArrayList<>(files);
    Collections.shuffle(drawn, random);
    return drawn.subList(0, count).stream().sorted().toList();
  }

  /** Keeps a random number of each file's parts, as merging by size does. */
  private void addParts(Transaction transaction, List<DataFile> files) {
    String path = transaction.getFileAllocator().allocateVectorPath();
    long offset = 4;
    for (DataFile file : files) {
      List<DeletionVector.Part> parts = file.listVectorParts();
      int keptCount = Math.min(parts.size(), random.nextInt(DeletionVector.MAX_PART_COUNT));
      int byteCount = 40 + random.nextInt(2000);
      transaction.replaceVector(
          file,
          new DeletionVector(
              path,
              offset,
              byteCount,
              file.getDeletedRowCount() + 1 + random.nextInt(40),
              file.findDeletionVector()
                  .map(DeletionVector::oldestDeletionTimeMs)
                  .orElse(System.currentTimeMillis()),
              parts.subList(0, keptCount)));
      offset += byteCount;
    }
  }

  private void addFiles(int fileCount, int filesPerPartition) {
    try (Append empty = table.beginAppend()) {
      empty.commitWithoutBatchId();
    }
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < fileCount; index++) {
        DataFile.Builder file =
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(random.nextInt(1 << 26))
                .setRowCount(500_000 + random.nextInt(500_000))
                .addPartitionValue(1, Value.ofLong(index / filesPerPartition));
        for (int column = 0; column < columnCount - 1; column++) {
          long lower = random.nextLong(1L << 40);
          file.addStatistics(
              new ColumnStatistics(
                  KEY_FIELD_ID + column, 0, 0, Value.ofLong(lower), Value.ofLong(2 * lower)));
        }
        append.addFile(file.build());
      }
      append.commitWithoutBatchId();
    }
  }

  private List<ObjectInfo> listLogObjects() {
    List<ObjectInfo> objects = new ArrayList<>();
    for (String prefix : List.of("log/0", "metadata/")) {
      String lastKey = "";
      for (List<ObjectInfo> page;
          !(page = table.getObjectStore().listObjects(prefix, lastKey).join().objects()).isEmpty(); ) {
        objects.addAll(page);
        lastKey = page.get(page.size() - 1).key();
      }
    }
    return objects;
  }

  private static long measureMs(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
