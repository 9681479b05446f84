package io.tablelog.sequencer;

import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The uploaded files and vectors of one attempt at a group, and their part in its transaction. */
final class GroupFiles {
  private final List<DataFile> newFiles = new ArrayList<>();
  private final List<DataFile> removedFiles = new ArrayList<>();

  /** The removed files that keep a live row, with their new vectors. */
  private final Map<DataFile, RoaringBitmap> replacements = new LinkedHashMap<>();

  /** Uploads the result of {@code changes}. The rows and the vectors are sent concurrently. */
  GroupFiles(SequencerContext context, GroupChanges changes, FileAllocator allocator) {
    TableDefinition definition = changes.getDefinition();
    ObjectStore store = context.table().getObjectStore();
    long timeMs = context.table().getClock().millis();
    WriterOptions options =
        context.writerOptions().withTargetByteCount(TableProperties.getTargetByteCount(definition));
    DeletionVectorWriter vectors = new DeletionVectorWriter(store, allocator::allocateVectorPath);
    changes
        .computeVectors()
        .forEach(
            (file, positions) -> {
              removedFiles.add(file);
              if (positions.getLongCardinality() < file.getPhysicalRowCount()) {
                replacements.put(
                    file.withDeletionVector(vectors.addVector(file, positions, timeMs)), positions);
              }
            });
    var unused = vectors.uploadVectors();
    try (var writer =
        new TableWriter(definition, store, allocator::allocatePath, options.withLineage(true))) {
      new NewRowWriter(changes, writer)
          .writeRows(new TableReader(definition, store, context.fileStores()));
      writer.finishOpenFiles();
      if (changes.hasSequenceColumn()) {
        try (var markers = new MarkerWriter(definition, store, allocator, options)) {
          writeMarkers(changes, markers);
          newFiles.addAll(markers.finishFiles(vectors, timeMs));
        }
      }
      CompletableFuture<Void> vectorUploads = vectors.uploadVectors();
      newFiles.addAll(writer.finishFiles());
      Transfers.awaitResult(vectorUploads);
    }
    context.index().prefetchFiles(newFiles);
  }

  private static void writeMarkers(GroupChanges changes, MarkerWriter markers) {
    for (int keyNumber = 0; keyNumber < changes.getKeys().getKeyCount(); keyNumber++) {
      OptionalLong sequence = changes.getState(keyNumber).findDeleteSequence();
      if (sequence.isPresent()) {
        markers.writeMarker(changes.getKeys(), keyNumber, sequence.getAsLong());
      }
    }
  }

  /** Returns the files of new rows and of markers. */
  List<DataFile> getNewFiles() {
    return newFiles;
  }

  void addEdits(Transaction transaction) {
    transaction.removeFiles(removedFiles);
    transaction.addFiles(listAddedFiles());
  }

  void cancelEdits(Transaction transaction) {
    transaction.cancelRemovals(removedFiles);
    transaction.cancelAdditions(listAddedFiles());
  }

  /** Saves {@code index} from reading the committed vectors. */
  void cacheVectors(KeyIndex index) {
    replacements.forEach(index::cacheVector);
  }

  JobResult createResult(Committed committed, int roundCount) {
    return JobResult.createResult(committed, listAddedFiles(), removedFiles, roundCount);
  }

  private List<DataFile> listAddedFiles() {
    return Stream.concat(newFiles.stream(), replacements.keySet().stream()).toList();
  }
}
