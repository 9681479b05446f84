package io.tablelog.sequencer;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.markers.MarkerWriter;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/**
 * Writes the new rows and the markers of applied changes, and passes their files to {@code index}.
 */
record NewFileWriter(
    TableReader reader,
    ObjectStore store,
    FileAllocator allocator,
    WriterOptions writerOptions,
    KeyIndex index,
    boolean limitsPartitions) {
  /** Returns the uploaded files. The caller must await the upload of {@code vectors}. */
  List<DataFile> writeFiles(GroupChanges changes, DeletionVectorWriter vectors, long timeMs) {
    return writeFiles(changes, keyNumber -> true, new long[0], vectors, timeMs);
  }

  /** Like the other form, with all markers, but only the rows whose key {@code isWritten}. */
  List<DataFile> writeFiles(
      GroupChanges changes,
      IntPredicate isWritten,
      long[] reservedIds,
      DeletionVectorWriter vectors,
      long timeMs) {
    TableDefinition definition = changes.getDefinition();
    WriterOptions options =
        writerOptions.withTargetByteCount(TableProperties.getTargetByteCount(definition));
    List<DataFile> files = new ArrayList<>();
    try (var writer =
        new TableWriter(definition, store, allocator::allocatePath, options.withLineage(true))) {
      writer.setSmallFileListener((file, content) -> index.addFile(definition, file, content));
      new NewRowWriter(changes, writer, reservedIds, limitsPartitions).writeRows(reader, isWritten);
      writer.finishOpenFiles();
      if (changes.hasSequenceColumn()) {
        try (var markers = MarkerWriter.createForKeys(definition, store, allocator, options)) {
          writeMarkers(changes, markers);
          files.addAll(markers.finishFiles(vectors, timeMs));
        }
        var unusedLoad = index.prefetchFiles(files, store);
      }
      var unused = vectors.uploadVectors();
      files.addAll(writer.finishFiles());
    }
    return files;
  }

  private void writeMarkers(GroupChanges changes, MarkerWriter markers) {
    for (int keyNumber = 0; keyNumber < changes.getKeys().getKeyCount(); keyNumber++) {
      OptionalLong sequence = changes.findNewMarker(keyNumber);
      if (sequence.isPresent()) {
        markers.writeMarker(changes.getKeys().getKeys(), keyNumber, sequence.getAsLong());
        if (limitsPartitions) {
          NewRowWriter.checkPartitionCount(markers.getPartitionCount());
        }
      }
    }
  }
}
