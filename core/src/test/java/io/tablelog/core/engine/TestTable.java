package io.tablelog.core.engine;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A table with one open lease, and builders of the requests that a client sends. */
final class TestTable {
  static final String NAME = "events";
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, day bigint", "day");

  final ObjectStore store;
  final TableEngine engine;
  final long leaseId;
  private final AtomicLong uploadNumber = new AtomicLong();
  private final Map<DataFile, DataFile> scannedFiles = new ConcurrentHashMap<>();

  TestTable() {
    this(new MemoryObjectStore(InstantSource.system()));
  }

  TestTable(ObjectStore store) {
    this(store, TableFormats.CURRENT.getVersion());
  }

  TestTable(int formatVersion) {
    this(new MemoryObjectStore(InstantSource.system()), formatVersion);
  }

  private TestTable(ObjectStore store, int formatVersion) {
    this.store = store;
    engine = startEngine("");
    Entry.Builder create =
        Entry.newBuilder()
            .setBatch(BatchKey.newBuilder().setWriterId("creator"))
            .setCreate(TableDefinitionCodec.encodeDefinition(DEFINITION));
    commitRequest(
        createRequest(LogRecord.newBuilder().setEntry(create))
            .setCapabilities(Capabilities.newBuilder().setFormatVersion(formatVersion)));
    leaseId = openLease(false);
  }

  /** Returns the engine of a new process, which writes a checkpoint every 16 log objects. */
  TableEngine startEngine(String serverAddress) {
    EngineSettings settings =
        EngineSettings.createDefault()
            .withServerAddress(serverAddress)
            .withCheckpointInterval(16, Long.MAX_VALUE);
    return new EnginePool(store, SystemScheduler.getInstance(), settings).getEngine(NAME);
  }

  long openLease(boolean pinsVersion) {
    OpenLease.Builder lease =
        OpenLease.newBuilder().setTimeoutMs(60_000).setPinsVersion(pinsVersion);
    return commitRequest(createRequest(LogRecord.newBuilder().setOpenLease(lease)))
        .getAccepted()
        .getLeaseId();
  }

  CommitResponse commitRequest(CommitRequest.Builder request) {
    return engine.submitCommit(request.build()).join();
  }

  long getVersion() {
    return engine.confirmHead().join().getVersion();
  }

  List<DataFile> createFiles(long day, int fileCount) {
    Upload upload = allocateUpload();
    return IntStream.range(0, fileCount)
        .mapToObj(
            index ->
                DataFile.builder()
                    .setPath(upload.createDataKey("f" + index))
                    .setRowCount(1)
                    .addPartitionValue(DEFINITION.getPartitionFieldIds().get(0), Value.ofLong(day))
                    .build())
        .toList();
  }

  CommitRequest.Builder createAppend(String writerId, long batchNumber, List<DataFile> added) {
    return createChange(writerId, batchNumber, DataChange.Kind.WRITE, added, List.of());
  }

  CommitRequest.Builder createChange(
      String writerId,
      long batchNumber,
      DataChange.Kind kind,
      List<DataFile> added,
      List<DataFile> removed) {
    PartWriter writer = new PartWriter(engine.getParts(), allocateUpload());
    DataChange.Builder change =
        DataChange.newBuilder()
            .setKind(kind)
            .setAdded(
                FileSets.stageFiles(
                        kind == DataChange.Kind.RESTORE ? addLineage(added) : added, writer)
                    .join())
            .setRemoved(FileSets.stageFiles(addLineage(removed), writer).join());
    BatchKey.Builder batch =
        BatchKey.newBuilder().setIncarnation(1).setWriterId(writerId).setBatchNumber(batchNumber);
    return createRequest(
        LogRecord.newBuilder().setEntry(Entry.newBuilder().setBatch(batch).setData(change)));
  }

  static CommitRequest.Builder createRequest(LogRecord.Builder record) {
    return CommitRequest.newBuilder().setTable(NAME).setRecord(record);
  }

  static PredicateProto bindPredicate(Predicate predicate) {
    return PredicateCodec.encodePredicate(predicate.bindToSchema(DEFINITION.getSchema()));
  }

  static List<DataFile> scanFiles(TableEngine reader, long version) {
    List<DataFile> files = new ArrayList<>();
    ByteString token = ByteString.EMPTY;
    do {
      ReadRequest.Builder request =
          ReadRequest.newBuilder().setVersion(version).setResumeToken(token);
      ReadResponse page =
          reader
              .readSnapshot(request.setPredicate(bindPredicate(Predicates.alwaysTrue())).build())
              .join();
      files.addAll(FileList.fromBytes(page.getFiles()));
      token = page.getResumeToken();
    } while (!token.isEmpty());
    return files;
  }

  /** Gives {@code files} the lineage that they have, or had in an earlier call. */
  List<DataFile> addLineage(List<DataFile> files) {
    if (!files.isEmpty()) {
      scanFiles(engine, getVersion()).forEach(file -> scannedFiles.put(file, file));
    }
    return files.stream()
        .map(file -> file.withAttributes(scannedFiles.getOrDefault(file, file).getAttributes()))
        .toList();
  }

  Upload allocateUpload() {
    return new Upload(leaseId, uploadNumber.incrementAndGet());
  }
}
