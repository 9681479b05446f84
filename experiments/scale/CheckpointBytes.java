import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the bytes of checkpoints with those of the log and its staged file lists, from a version
 * to the newest checkpoint. Arguments: the warehouse, the table and the version. Cleanup must not
 * have deleted those checkpoints.
 */
public final class CheckpointBytes {
  private final ObjectStore table;
  private long logByteCount;
  private long checkpointByteCount;
  private long checkpointCount;
  private long manifestByteCount;

  private CheckpointBytes(ObjectStore table) {
    this.table = table;
  }

  public static void main(String[] arguments) {
    try (ObjectStore warehouse = ObjectStores.openStore(arguments[0])) {
      new CheckpointBytes(new PrefixedObjectStore(warehouse, arguments[1] + "/"))
          .printTotals(Long.parseLong(arguments[2]));
    }
  }

  private void printTotals(long afterVersion) {
    for (LogFile file = readLog(LogHint.readHint(table).join());
        file.body().getVersion() > afterVersion;
        file = readLog(file.getSequence() - 1)) {
      logByteCount += file.byteCount();
      file.body().getRecordsList().forEach(this::countRecord);
    }
    System.out.printf(
        "log %d KB; %d checkpoints of %d KB in all; ratio %.2f; manifest %d KB%n",
        logByteCount / 1000,
        checkpointCount,
        checkpointByteCount / 1000,
        (double) checkpointByteCount / logByteCount,
        manifestByteCount / Math.max(checkpointCount, 1) / 1000);
  }

  private void countRecord(LogRecord record) {
    DataChange change = record.getEntry().getData();
    for (FileSet set : List.of(change.getAdded(), change.getRemoved())) {
      logByteCount += set.getPartsList().stream().mapToLong(PartReference::getByteCount).sum();
    }
    if (record.hasPublishCheckpoint()) {
      PartReference manifest = record.getPublishCheckpoint().getCheckpoint().getManifest();
      String prefix = Upload.parseKey(manifest.getKey()).orElseThrow().createMetadataKey("");
      checkpointByteCount += listObjects(prefix).stream().mapToLong(ObjectInfo::byteCount).sum();
      manifestByteCount += manifest.getByteCount();
      checkpointCount++;
    }
  }

  private List<ObjectInfo> listObjects(String prefix) {
    List<ObjectInfo> objects = new ArrayList<>();
    String lastKey = "";
    while (objects.addAll(table.listObjects(prefix, lastKey).join().objects())) {
      lastKey = objects.get(objects.size() - 1).key();
    }
    return objects;
  }

  private LogFile readLog(long sequence) {
    return LogFile.decodeBytes(
        sequence, table.getObject(LogFile.getKey(sequence)).join().orElseThrow().bytes());
  }
}
