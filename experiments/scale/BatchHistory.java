import io.tablelog.client.BatchId;
import io.tablelog.core.checkpoint.CheckpointWriter;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.Checkpoint;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Writes a table with a long history of batches. Arguments: the warehouse, the table and the number
 * of batches.
 *
 * <p>The log is complete, and the product's state machine and checkpoint writer process it. To save
 * time and disk space, the batches add no files and do not pass through the commit loop.
 */
public final class BatchHistory {
  static final long FIRST_BATCH_VERSION = 2;

  private static final int STREAM_COUNT = 300;
  private static final int BATCHES_PER_ONE_USE_WRITER = 20;
  private static final int BATCHES_PER_OBJECT = 10_000;
  private static final int BATCHES_PER_CHECKPOINT = 100_000;

  private final ObjectStore store;
  private final PartStore parts;
  private final StateLoader loader;
  private TableState state;

  private BatchHistory(ObjectStore warehouse, String table) {
    SystemScheduler scheduler = SystemScheduler.getInstance();
    store = new PrefixedObjectStore(new HedgingObjectStore(warehouse, scheduler), table + "/");
    parts = new PartStore(store, new PartCache(64 << 20), scheduler);
    loader = new StateLoader(new LogReader(table, store, new LogCache(1 << 20)), parts);
    state = TableState.createEmpty(parts);
  }

  public static void main(String[] arguments) {
    try (ObjectStore warehouse = ObjectStores.openStore(arguments[0])) {
      new BatchHistory(warehouse, arguments[1]).writeHistory(Long.parseLong(arguments[2]));
    }
  }

  static boolean hasOneUseWriter(long batchIndex) {
    return batchIndex % BATCHES_PER_ONE_USE_WRITER == 0;
  }

  /** Returns the id of the batch that has the version {@code FIRST_BATCH_VERSION + batchIndex}. */
  static BatchId computeBatchId(long batchIndex) {
    if (hasOneUseWriter(batchIndex)) {
      SplittableRandom random = new SplittableRandom(batchIndex);
      return BatchId.of(new UUID(random.nextLong(), random.nextLong()).toString(), 0);
    }
    long streamBatchIndex = batchIndex - batchIndex / BATCHES_PER_ONE_USE_WRITER - 1;
    return BatchId.of("writer-" + streamBatchIndex % STREAM_COUNT, streamBatchIndex / STREAM_COUNT);
  }

  private void writeHistory(long batchCount) {
    Entry.Builder creation =
        Entry.newBuilder()
            .setVersion(1)
            .setBatch(BatchKey.newBuilder().setWriterId("creator"))
            .setCreate(
                TableDefinitionCodec.encodeDefinition(
                    TableDefinition.parseText("part int, id bigint", "part")));
    appendObject(List.of(LogRecord.newBuilder().setEntry(creation).build()));
    for (long first = 0; first < batchCount; first += BATCHES_PER_OBJECT) {
      long end = Math.min(first + BATCHES_PER_OBJECT, batchCount);
      appendObject(LongStream.range(first, end).mapToObj(BatchHistory::createRecord).toList());
      if (end % BATCHES_PER_CHECKPOINT == 0 || end == batchCount) {
        writeCheckpoint();
      }
    }
    LogHint.writeHint(store, state.getSequence()).join();
    System.out.printf("Wrote %d versions in %d log objects%n", state.getVersion(), state.getSequence());
  }

  private static LogRecord createRecord(long batchIndex) {
    BatchId batch = computeBatchId(batchIndex);
    BatchKey.Builder key =
        BatchKey.newBuilder().setIncarnation(1).setWriterId(batch.writerId()).setBatchNumber(batch.batchNumber());
    Entry.Builder entry =
        Entry.newBuilder()
            .setVersion(FIRST_BATCH_VERSION + batchIndex)
            .setBatch(key)
            .setData(DataChange.newBuilder().setKind(DataChange.Kind.WRITE));
    return LogRecord.newBuilder().setEntry(entry).build();
  }

  /** Publishes a checkpoint, and deletes the objects that it replaces, as cleanup would later. */
  private void writeCheckpoint() {
    appendObject(List.of(LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(600_000)).build()));
    PartWriter writer = new PartWriter(parts, new Upload(LeaseIds.getLastId(state.getHeader()), 1));
    PublishCheckpoint publication = CheckpointWriter.writeCheckpoint(state, writer).join();
    appendObject(List.of(LogRecord.newBuilder().setPublishCheckpoint(publication).build()));
    Checkpoint checkpoint = loader.readCheckpoint(publication.getCheckpoint()).join().orElseThrow();
    state = state.rebaseOnCheckpoint(checkpoint);
    store.deleteObjects(checkpoint.manifest().getObsoleteKeysList()).join();
  }

  private void appendObject(List<LogRecord> records) {
    long sequence = state.getSequence() + 1;
    StateTransition transition = new StateTransition(state.control(), sequence, System.currentTimeMillis());
    records.forEach(transition::applyRecord);
    LogObject object =
        transition
            .describeState(LogObject.newBuilder())
            .setPreviousChecksum(state.position().checksum())
            .addAllRecords(records)
            .build();
    byte[] bytes = LogFile.encodeBody(object);
    store.putObject(LogFile.getKey(sequence), bytes).join();
    state = state.applyLogFile(LogFile.decodeBytes(sequence, bytes));
  }
}
