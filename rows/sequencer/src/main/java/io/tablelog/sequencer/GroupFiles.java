package io.tablelog.sequencer;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.jobs.markers.ReplacedMarkers;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Uploads the files of one group. An attempt keeps the rows and vectors of earlier ones that are
 * still right.
 */
final class GroupFiles {
  private record VectorInputs(
      String path, List<DeletionVector.Part> currentParts, RoaringBitmap additional) {}

  private final SequencerContext context;
  private final GroupChanges changes;
  private final FileAllocator allocator;
  private final ObjectStore store;
  private Map<VectorInputs, DeletionVectorWriter.ExtendedVector> uploadedVectors = Map.of();

  /** The files of new rows and of markers, and the states that they were written for. */
  private List<DataFile> newFiles = List.of();

  private List<KeyState> writtenStates = List.of();

  GroupFiles(SequencerContext context, GroupChanges changes, FileAllocator allocator) {
    this.context = context;
    this.changes = changes;
    this.allocator = allocator;
    this.store = context.table().getObjectStore();
  }

  /** Uploads the current result of the changes. The rows and the vectors are sent concurrently. */
  GroupEdits uploadFiles() {
    long timeMs = context.table().getClock().millis();
    DeletionVectorWriter writer = new DeletionVectorWriter(store, allocator::allocateVectorPath);
    Map<VectorInputs, DeletionVectorWriter.ExtendedVector> vectors = new HashMap<>();
    SortedMap<DataFile, GroupChanges.Deletion> deletions = changes.computeDeletions();
    List<DataFile> added = new ArrayList<>();
    deletions.forEach(
        (file, deletion) -> {
          if (deletion.additional().getLongCardinality() < file.getLiveRowCount()) {
            var inputs =
                new VectorInputs(
                    file.getPhysicalPath(), deletion.current().parts(), deletion.additional());
            var vector = uploadedVectors.get(inputs);
            if (vector == null) {
              vector = writer.extendVector(file, deletion.current(), deletion.additional(), timeMs);
            }
            vectors.put(inputs, vector);
            added.add(file.withDeletionVector(vector.vector()));
            context.index().addVector(file, vector.positions());
          }
        });
    var unused = writer.uploadVectors();
    List<KeyState> states = changes.listStates();
    boolean keepsRows =
        states.size() == writtenStates.size()
            && IntStream.range(0, states.size())
                .allMatch(index -> states.get(index).hasOutputOf(writtenStates.get(index)));
    List<DataFile> files = keepsRows ? newFiles : writeRows(writer, timeMs);
    Transfers.awaitResult(writer.uploadVectors());
    uploadedVectors = vectors;
    newFiles = files;
    writtenStates = states;
    added.addAll(files);
    List<DataFile> removed = new ArrayList<>(deletions.keySet());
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
                      context.table().getClock().instant()));
            });
    return new GroupEdits(removed, added);
  }

  private List<DataFile> writeRows(DeletionVectorWriter vectors, long timeMs) {
    TableReader reader = new TableReader(changes.getDefinition(), store, context.fileStores());
    return new NewFileWriter(
            reader,
            store,
            allocator,
            context.writerOptions(),
            context.index(),
            /* limitsPartitions= */ true)
        .writeFiles(changes, vectors, timeMs);
  }
}
