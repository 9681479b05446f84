package io.tablelog.jobs.revert;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Keeps a transaction's edits equal to the removal of given rows, as their files change. */
final class RowRemovals {
  private final Table table;
  private final Transaction transaction;
  private final TableReader reader;
  private final FileCopier copier;
  private final Map<DataFile, List<DataFile>> replacementsByFile = new HashMap<>();

  RowRemovals(Table table, Transaction transaction, TableReader reader, WriterOptions options) {
    this.table = table;
    this.transaction = transaction;
    this.reader = reader;
    copier =
        new FileCopier(
            reader, table.getObjectStore(), transaction.getFileAllocator()::allocatePath, options);
  }

  /** A file that the previous call also had must have the same positions. */
  void setPositions(Map<DataFile, RoaringBitmap> positionsByFile) {
    for (DataFile file : List.copyOf(replacementsByFile.keySet())) {
      if (!positionsByFile.containsKey(file)) {
        transaction.cancelRemovals(List.of(file));
        transaction.cancelAdditions(requireNonNull(replacementsByFile.remove(file)));
      }
    }
    List<DataFile> files =
        positionsByFile.keySet().stream()
            .filter(file -> !replacementsByFile.containsKey(file))
            .toList();
    Iterator<RoaringBitmap> currentVectors =
        Transfers.awaitResult(reader.getVectorReader().readVectors(files)).iterator();
    DeletionVectorWriter vectors =
        new DeletionVectorWriter(
            table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
    for (DataFile file : files) {
      RoaringBitmap deleted = RoaringBitmap.or(currentVectors.next(), positionsByFile.get(file));
      List<DataFile> replacements = createReplacements(file, deleted, vectors);
      replacementsByFile.put(file, replacements);
      transaction.removeFiles(List.of(file));
      transaction.addFiles(replacements);
    }
    Transfers.awaitResult(vectors.uploadVectors());
  }

  private List<DataFile> createReplacements(
      DataFile file, RoaringBitmap deleted, DeletionVectorWriter vectors) {
    if (deleted.getLongCardinality() == file.getPhysicalRowCount()) {
      return List.of();
    } else if (TableProperties.allowsDeletionVectors(reader.getDefinition())) {
      return List.of(
          file.withDeletionVector(vectors.addVector(file, deleted, table.getClock().millis())));
    }
    return copier
        .copyRows(List.of(file), List.of(TableReader.getLivePositions(file, deleted)))
        .outputs();
  }
}
