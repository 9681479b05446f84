package io.tablelog.planner.task;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.Prefetcher;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes rows from files by adding deleted positions. It copies the other rows only if the table
 * allows no deletion vector: a copy is lost whenever another commit changes its file, so reclaiming
 * the space is left to compaction.
 */
public final class RowRemover implements Serializable {
  private static final long serialVersionUID = 1;

  private final StatementPlan plan;

  public RowRemover(StatementPlan plan) {
    this.plan = plan;
  }

  /** Returns, by path, the files that take the place of each file. */
  public ImmutableMap<String, List<DataFile>> removeRows(List<Removal> removals) {
    Map<DeletionVector.Part, RoaringBitmap> parts = readMergedParts(removals);
    DeletionVectorWriter vectors =
        new DeletionVectorWriter(plan.getStore(), plan.allocator()::allocateVectorPath);
    Map<String, List<DataFile>> replacements = new HashMap<>();
    List<Removal> copied = new ArrayList<>();
    for (Removal removal : removals) {
      DataFile file = removal.file();
      if (removesAllRows(removal)) {
        replacements.put(file.getPhysicalPath(), List.of());
      } else if (plan.copiesOnWrite()) {
        copied.add(removal);
      } else {
        DataFile replacement = file.withDeletionVector(addPositions(removal, parts, vectors));
        replacements.put(file.getPhysicalPath(), List.of(replacement));
      }
    }
    CompletableFuture<Void> upload = vectors.uploadVectors();
    try (var copies =
        new Prefetcher<>(
            plan.engine().getExecutor(),
            copied,
            Prefetcher.getCountPerCore(plan.engine().getTableStore()),
            this::getWeight,
            removal -> copyRemainingRows(removal.file(), mergeParts(removal, 0, parts)))) {
      copied.forEach(
          removal -> replacements.put(removal.file().getPhysicalPath(), copies.takeNext()));
    }
    Transfers.awaitResult(upload);
    return ImmutableMap.copyOf(replacements);
  }

  /** Returns the cost of {@code removal}, in bytes. */
  public long getWeight(Removal removal) {
    return plan.copiesOnWrite()
        ? FileChange.weighFile(removal.file())
        : removal.positions().serializedSizeInBytes();
  }

  /** Returns the part of {@code replacements} that a later round may add to another vector. */
  DeletionVector.@Nullable Part findReusablePart(Removal removal, List<DataFile> replacements) {
    if (!plan.addsPositions() || replacements.isEmpty()) {
      return null;
    }
    List<DeletionVector.Part> parts = replacements.get(0).listVectorParts();
    DeletionVector.Part newest = parts.get(parts.size() - 1);
    return newest.cardinality() == removal.positions().getLongCardinality() ? newest : null;
  }

  private DeletionVector addPositions(
      Removal removal,
      Map<DeletionVector.Part, RoaringBitmap> parts,
      DeletionVectorWriter vectors) {
    DataFile file = removal.file();
    int keptCount = countKeptParts(removal);
    DeletionVector.Part stored = removal.storedPart();
    return stored != null && keptCount == file.listVectorParts().size()
        ? DeletionVectorWriter.createVector(file, keptCount, stored, plan.startTimeMs())
        : vectors.addPart(
            file, keptCount, mergeParts(removal, keptCount, parts), plan.startTimeMs());
  }

  /** A contended file gets a part with only this statement's positions, which later rounds keep. */
  private int countKeptParts(Removal removal) {
    if (!plan.addsPositions()) {
      return 0;
    }
    int partCount = removal.file().listVectorParts().size();
    return removal.isContended() && partCount < DeletionVector.MAX_PART_COUNT
        ? partCount
        : DeletionVectorWriter.countKeptParts(
            removal.file(), removal.positions().getLongCardinality());
  }

  /** Returns the content of all parts that are written again. */
  private Map<DeletionVector.Part, RoaringBitmap> readMergedParts(List<Removal> removals) {
    Map<DeletionVector.Part, RoaringBitmap> parts = new HashMap<>();
    Set<DeletionVector.Part> unreadParts = new LinkedHashSet<>();
    for (Removal removal : Iterables.filter(removals, removal -> !removesAllRows(removal))) {
      DeletedPositions known = removal.knownParts();
      Streams.forEachPair(known.parts().stream(), known.bitmaps().stream(), parts::put);
      listMergedParts(removal, countKeptParts(removal)).stream()
          .filter(part -> !parts.containsKey(part))
          .forEach(unreadParts::add);
    }
    parts.putAll(
        Transfers.awaitResult(new DeletionVectorReader(plan.getStore()).readParts(unreadParts)));
    return parts;
  }

  private static List<DeletionVector.Part> listMergedParts(Removal removal, int keptCount) {
    List<DeletionVector.Part> parts = removal.file().listVectorParts();
    return parts.subList(keptCount, parts.size());
  }

  private static RoaringBitmap mergeParts(
      Removal removal, int keptCount, Map<DeletionVector.Part, RoaringBitmap> parts) {
    RoaringBitmap positions = removal.positions().clone();
    listMergedParts(removal, keptCount).forEach(part -> positions.or(parts.get(part)));
    return positions;
  }

  private static boolean removesAllRows(Removal removal) {
    return removal.positions().getLongCardinality() == removal.file().getLiveRowCount();
  }

  private List<DataFile> copyRemainingRows(DataFile file, RoaringBitmap deleted) {
    return plan.createCopier()
        .copyRows(List.of(file), List.of(TableReader.getLivePositions(file, deleted)))
        .outputs();
  }
}
