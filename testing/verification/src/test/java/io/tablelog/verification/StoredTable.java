package io.tablelog.verification;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.state.Exports;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the table's objects for the models, in no virtual time. */
final class StoredTable {
  static final String PREFIX = Cluster.TABLE + "/";

  private static final int LOG_HEADER_BYTE_COUNT = 16;

  private final ObjectStore store;

  /** A loop of its own runs the decoders, so that they do not affect the simulation's order. */
  private final EventLoop decodingLoop = new EventLoop(0);

  private final PartStore parts;

  StoredTable(SimulatedStorage storage) {
    store = new PrefixedObjectStore(storage.objects, Cluster.TABLE);
    parts = new PartStore(store, new PartCache(0), new Node(decodingLoop, "model"));
  }

  static String removePrefix(String key) {
    return key.substring(PREFIX.length());
  }

  static String describeRecord(LogRecord record) {
    Entry entry = record.getEntry();
    return record.hasEntry()
        ? "version %d %s %s:%d +%d -%d"
            .formatted(
                entry.getVersion(),
                entry.getOperation(),
                entry.getBatch().getWriterId(),
                entry.getBatch().getBatchNumber(),
                entry.getData().getAdded().getFileCount(),
                entry.getData().getRemoved().getFileCount())
        : TextFormat.printer().emittingSingleLine(true).printToString(record);
  }

  LogFile readLogObject(long sequence) {
    return LogFile.decodeBytes(sequence, readBytes(LogFile.getKey(sequence)));
  }

  List<DataFile> readFiles(FileSet files) {
    return decodingLoop.awaitResult(FileSets.loadFiles(files, parts, part -> true)).stream()
        .flatMap(FileList::stream)
        .toList();
  }

  FileRows readRows(DataFile file) {
    return FileRows.readFile(store, file).join();
  }

  List<DataFile> readBaseline(Baseline baseline) {
    List<DataFile> files = new ArrayList<>();
    decodingLoop.awaitResult(
        Baselines.readManifest(baseline.getManifest(), parts)
            .thenCompose(
                manifest ->
                    FileIndex.openIndex(parts, manifest.getFiles())
                        .visitFiles(StatisticsSelection.ALL, files::add)));
    return files;
  }

  List<Long> listPackedSequences(String key) {
    List<Long> sequences = new ArrayList<>();
    ByteBuffer pack = ByteBuffer.wrap(readBytes(key));
    while (pack.remaining() > LOG_HEADER_BYTE_COUNT) {
      int byteCount = pack.getInt();
      try {
        sequences.add(
            LogObject.parseFrom(
                    pack.slice(
                        pack.position() + LOG_HEADER_BYTE_COUNT, byteCount - LOG_HEADER_BYTE_COUNT))
                .getSequence());
      } catch (InvalidProtocolBufferException failure) {
        throw new UncheckedIOException(failure);
      }
      pack.position(pack.position() + byteCount);
    }
    return sequences;
  }

  /** Returns the keys of a checkpoint's manifest and parts. */
  List<String> listCheckpointKeys(CheckpointReference checkpoint) {
    String manifestKey = checkpoint.getManifest().getKey();
    try {
      CheckpointManifest manifest = CheckpointManifest.parseFrom(readBytes(manifestKey));
      List<String> keys = new ArrayList<>(List.of(manifestKey));
      keys.addAll(FileIndex.listPartKeys(manifest.getFiles()));
      keys.addAll(BatchRuns.listPartKeys(manifest.getBatches()));
      return keys;
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  ExportRoot readExport(ExportReference export) {
    return decodingLoop.awaitResult(Exports.findRoot(export, parts)).orElseThrow();
  }

  byte[] readBytes(String key) {
    return store.getObject(key).join().orElseThrow().bytes();
  }
}
