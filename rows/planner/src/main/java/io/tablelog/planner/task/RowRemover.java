package io.tablelog.planner.task;

import com.google.common.collect.ImmutableMap;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.deletion.PositionDeleteFiles;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.Prefetcher;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Removes rows from files, with a deletion vector or by copying the other rows. */
public final class RowRemover implements Serializable {
  private static final long serialVersionUID = 1;

  /** From this share of deleted rows, a scan would read more dead bytes than a copy writes. */
  private static final double MIN_REWRITTEN_SHARE = 0.5;

  private final StatementPlan plan;
  private final boolean prefersVectors;
  private final boolean createsDeleteFiles;

  /** Creates a remover that, if it {@code prefersVectors}, copies only where the table requires. */
  public RowRemover(StatementPlan plan, boolean prefersVectors) {
    this(plan, prefersVectors, false);
  }

  /** Creates a remover that, if it {@code createsDeleteFiles}, also exports each vector. */
  public RowRemover(StatementPlan plan, boolean prefersVectors, boolean createsDeleteFiles) {
    this.plan = plan;
    this.createsDeleteFiles = createsDeleteFiles;
    this.prefersVectors = prefersVectors;
  }

  /** Returns, by path, the files that take the place of each file. */
  public ImmutableMap<String, List<DataFile>> removeRows(List<Removal> removals) {
    DeletionVectorWriter vectors =
        new DeletionVectorWriter(plan.getStore(), plan.allocator()::allocateVectorPath);
    Map<String, List<DataFile>> replacements = new HashMap<>();
    Map<DataFile, RoaringBitmap> positionsByFile = new HashMap<>();
    List<Removal> copied = new ArrayList<>();
    for (Removal removal : removals) {
      DataFile file = removal.file();
      if (removal.positions().getLongCardinality() == file.getPhysicalRowCount()) {
        replacements.put(file.getPhysicalPath(), List.of());
      } else if (copiesRows(removal)) {
        copied.add(removal);
      } else {
        DeletionVector vector = vectors.addVector(file, removal.positions(), plan.startTimeMs());
        DataFile replacement = file.withDeletionVector(vector);
        replacements.put(file.getPhysicalPath(), List.of(replacement));
        positionsByFile.put(replacement, removal.positions());
      }
    }
    CompletableFuture<Void> upload = vectors.uploadVectors();
    try (var copies =
        new Prefetcher<>(
            plan.engine().getExecutor(),
            copied,
            Prefetcher.getCountPerCore(plan.engine().getTableStore()),
            this::getWeight,
            this::copyRemainingRows)) {
      copied.forEach(
          removal -> replacements.put(removal.file().getPhysicalPath(), copies.takeNext()));
    }
    Transfers.awaitResult(upload);
    if (createsDeleteFiles) {
      PositionDeleteFiles.createFiles(plan.getStore(), positionsByFile);
    }
    return ImmutableMap.copyOf(replacements);
  }

  /** Returns the cost of {@code removal}, in bytes. */
  public long getWeight(Removal removal) {
    return copiesRows(removal)
        ? FileChange.weighFile(removal.file())
        : removal.positions().serializedSizeInBytes();
  }

  private boolean copiesRows(Removal removal) {
    double deletedShare =
        (double) removal.positions().getLongCardinality() / removal.file().getPhysicalRowCount();
    return plan.copiesOnWrite() || (!prefersVectors && deletedShare >= MIN_REWRITTEN_SHARE);
  }

  private List<DataFile> copyRemainingRows(Removal removal) {
    RoaringBitmap remaining = TableReader.getLivePositions(removal.file(), removal.positions());
    return plan.createCopier().copyRows(List.of(removal.file()), List.of(remaining)).outputs();
  }
}
