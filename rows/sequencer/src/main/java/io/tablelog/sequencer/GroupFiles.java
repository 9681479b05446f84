package io.tablelog.sequencer;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.jobs.markers.ReplacedMarkers;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.sequencer.GroupChanges.Deletion;
import io.tablelog.sequencer.index.KeySearch;
import io.tablelog.sequencer.index.StoredRow;
import io.tablelog.sequencer.pipeline.Attempt;
import io.tablelog.sequencer.pipeline.AttemptContext;
import io.tablelog.sequencer.pipeline.Edits;
import io.tablelog.sequencer.pipeline.PendingUploads;
import io.tablelog.sequencer.pipeline.ReservedRowIds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the files of one group. An attempt keeps the rows and vectors of earlier ones that are
 * still right: it deletes the outdated rows from their files, and writes only their keys again.
 */
final class GroupFiles {
  private record VectorInputs(
      String path, List<DeletionVector.Part> currentParts, RoaringBitmap additional) {}

  /** What has been written with one allocator. */
  private static final class Outputs {
    final FileAllocator allocator;

    /** The files of new rows, each with its outdated positions. */
    final Map<DataFile, RoaringBitmap> rowFiles = new LinkedHashMap<>();

    final Map<String, RoaringBitmap> storedIdPositions = new HashMap<>();
    List<DataFile> markerFiles = List.of();

    /** The states that the live rows and the markers were written for. */
    List<KeyState> states = List.of();

    Map<VectorInputs, DeletionVectorWriter.ExtendedVector> vectors = Map.of();
    CompletableFuture<Void> uploads = CompletableFuture.completedFuture(null);

    Outputs(FileAllocator allocator) {
      this.allocator = allocator;
    }
  }

  private final SequencerContext sequencer;
  private final GroupChanges changes;
  private final KeySearch search;
  private @Nullable Outputs reusableOutputs;

  GroupFiles(SequencerContext sequencer, GroupChanges changes, KeySearch search) {
    this.sequencer = sequencer;
    this.changes = changes;
    this.search = search;
  }

  /** Starts the uploads for the current result of the changes. */
  Attempt writeFiles(AttemptContext context, SequencedWrite.Content content) {
    FileAllocator allocator = context.getAllocator();
    Outputs outputs =
        reusableOutputs != null && reusableOutputs.allocator.equals(allocator)
            ? reusableOutputs
            : new Outputs(allocator);
    // A failure leaves them half updated.
    reusableOutputs = null;
    PendingUploads store = context.createStore();
    long timeMs = sequencer.table().getClock().millis();
    DeletionVectorWriter vectorWriter =
        new DeletionVectorWriter(store, allocator::allocateVectorPath);
    BitSet affectedKeys = findAffectedKeys(outputs);
    deleteOutdatedRows(outputs, affectedKeys);

    SortedMap<DataFile, Deletion> deletions = changes.computeDeletions();
    List<DataFile> removed = new ArrayList<>(deletions.keySet());
    Map<DataFile, Deletion> allDeletions = new LinkedHashMap<>(deletions);
    outputs.rowFiles.forEach(
        (file, outdated) ->
            allDeletions.put(file, new Deletion(DeletedPositions.NONE, outdated.clone())));
    List<DataFile> added = addVectors(outputs, allDeletions, vectorWriter, timeMs);
    if (!changes.hasSequenceColumn()) {
      // The vectors of markers would share this object.
      var unused = vectorWriter.uploadVectors();
    }

    if (!affectedKeys.isEmpty()) {
      added.addAll(
          writeKeys(
              outputs, affectedKeys, store, context.getReservedRowIds(), vectorWriter, timeMs));
    }
    outputs.states = changes.listStates();
    added.addAll(outputs.markerFiles);
    changes
        .findReplacedMarkers()
        .forEach(
            (file, positions) -> {
              removed.add(file);
              added.addAll(
                  ReplacedMarkers.rewriteFile(
                      changes.getDefinition(),
                      store,
                      allocator,
                      file,
                      positions,
                      sequencer.table().getClock().instant()));
            });
    outputs.uploads =
        CompletableFuture.allOf(
            vectorWriter.uploadVectors(), store.getCompletion(), outputs.uploads);
    reusableOutputs = outputs;
    return new Attempt(
        content, new Edits(removed, added), outputs.uploads, Map.copyOf(outputs.storedIdPositions));
  }

  /** Returns the keys whose rows or markers have not been written as they are now. */
  private BitSet findAffectedKeys(Outputs outputs) {
    int keyCount = changes.getKeys().getKeyCount();
    BitSet affected = new BitSet(keyCount);
    affected.set(0, keyCount);
    for (int keyNumber = 0; keyNumber < outputs.states.size(); keyNumber++) {
      if (changes.getState(keyNumber).hasOutputOf(outputs.states.get(keyNumber))) {
        affected.clear(keyNumber);
      }
    }
    if (affected.cardinality() > keyCount / 2) {
      // Most rows of the files would be deleted.
      affected.set(0, keyCount);
      outputs.rowFiles.clear();
      outputs.storedIdPositions.clear();
    }
    return affected;
  }

  private void deleteOutdatedRows(Outputs outputs, BitSet affectedKeys) {
    if (affectedKeys.isEmpty() || outputs.rowFiles.isEmpty()) {
      return;
    }
    for (StoredRow row : search.findRows(outputs.rowFiles.keySet())) {
      if (affectedKeys.get(row.keyNumber())) {
        outputs
            .rowFiles
            .computeIfAbsent(row.file(), unused -> new RoaringBitmap())
            .add(row.position());
      }
    }
  }

  /** Returns the files of {@code deletions} that keep a row, with their new vectors. */
  private List<DataFile> addVectors(
      Outputs outputs,
      Map<DataFile, Deletion> deletions,
      DeletionVectorWriter writer,
      long timeMs) {
    Map<VectorInputs, DeletionVectorWriter.ExtendedVector> vectors = new HashMap<>();
    List<DataFile> files = new ArrayList<>();
    deletions.forEach(
        (file, deletion) -> {
          if (deletion.additional().isEmpty()) {
            files.add(file);
          } else if (deletion.additional().getLongCardinality() < file.getLiveRowCount()) {
            var inputs =
                new VectorInputs(
                    file.getPhysicalPath(), deletion.current().parts(), deletion.additional());
            var vector = outputs.vectors.get(inputs);
            if (vector == null) {
              vector = writer.extendVector(file, deletion.current(), deletion.additional(), timeMs);
            }
            vectors.put(inputs, vector);
            files.add(file.withDeletionVector(vector.vector()));
            sequencer.index().addVector(file, vector.positions());
          }
        });
    outputs.vectors = vectors;
    return files;
  }

  /** Writes the rows of {@code keys} and the markers of all keys, and returns the files of rows. */
  private List<DataFile> writeKeys(
      Outputs outputs,
      BitSet keys,
      PendingUploads store,
      ReservedRowIds rowIds,
      DeletionVectorWriter vectorWriter,
      long timeMs) {
    int rowCount = 0;
    int insertCount = 0;
    for (int number = keys.nextSetBit(0); number >= 0; number = keys.nextSetBit(number + 1)) {
      KeyState state = changes.getState(number);
      rowCount += state.hasNewRow() ? 1 : 0;
      insertCount += state.hasNewRow() && state.getRowId() == StoredRow.NO_ROW_ID ? 1 : 0;
    }
    long[] reservedIds = rowIds.takeIds(insertCount);
    List<DataFile> files =
        new NewFileWriter(
                new TableReader(changes.getDefinition(), store, sequencer.fileStores()),
                store,
                outputs.allocator,
                sequencer.writerOptions(),
                sequencer.index(),
                /* limitsPartitions= */ true)
            .writeFiles(
                changes,
                keys::get,
                reservedIds == null ? new long[0] : reservedIds,
                vectorWriter,
                timeMs);
    outputs.markerFiles = files.stream().filter(MarkerFiles::isMarkerFile).toList();
    List<DataFile> rowFiles =
        files.stream().filter(file -> !MarkerFiles.isMarkerFile(file)).toList();
    for (DataFile file : rowFiles) {
      outputs.rowFiles.put(file, new RoaringBitmap());
      outputs.storedIdPositions.put(
          file.getPhysicalPath(),
          RoaringBitmap.bitmapOfRange(0, reservedIds == null ? 0 : file.getPhysicalRowCount()));
    }
    if (reservedIds == null && insertCount < rowCount) {
      for (StoredRow row : search.findRows(rowFiles)) {
        if (row.rowId() != StoredRow.NO_ROW_ID) {
          outputs
              .storedIdPositions
              .computeIfAbsent(row.file().getPhysicalPath(), unused -> new RoaringBitmap())
              .add(row.position());
        }
      }
    }
    return rowFiles;
  }
}
