package io.tablelog.iceberg.plan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.iceberg.deletes.PlanVectors;
import io.tablelog.iceberg.deletes.StoredVector;
import io.tablelog.iceberg.deletes.VectorConverter;
import io.tablelog.iceberg.export.ExportResources;
import io.tablelog.iceberg.export.ExportedTable;
import io.tablelog.iceberg.export.MisreadFileSearch;
import io.tablelog.iceberg.export.PlanLeases;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.export.ReaderRules;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the files of a plan readable: checks them, and stores the delete files of only those. */
final class PlanDeletes {
  private final ExportResources resources;
  private final PlanLeases leases;
  private final PlanVectors sharedVectors;

  PlanDeletes(ExportResources resources, PlanLeases leases) {
    this.resources = resources;
    this.leases = leases;
    this.sharedVectors =
        new PlanVectors(
            resources.sharedDeletes(), resources.scheduler(), resources.threads().requests());
  }

  /** Yields a stored vector for each of the {@code files} of {@code request} that has a vector. */
  CompletableFuture<List<StoredVector>> prepareFiles(
      PageRequest request, List<DataFile> files, IcebergLayout layout) {
    ReaderProfile reader = request.reader();
    ExportedTable table =
        new ExportedTable(
            resources,
            request.engine().getName(),
            layout.getFormat(),
            reader.readsSharedObjectsOfPlans(layout.getFormat()));
    CompletableFuture<Void> check =
        reader.plansOnServer()
                && reader.mayMisreadFiles()
                && MisreadFileSearch.mayNeedFooters(files)
            ? CompletableFuture.runAsync(
                () ->
                    ReaderRules.checkPlannedFiles(table, files, layout, request.head().getHeader()),
                resources.threads().requests())
            : completedFuture(null);
    return check.thenCompose(
        unused ->
            storeVectors(table, request, VectorConverter.listFilesWithVectors(files), layout));
  }

  private CompletableFuture<List<StoredVector>> storeVectors(
      ExportedTable table, PageRequest request, List<DataFile> files, IcebergLayout layout) {
    if (files.isEmpty()) {
      return completedFuture(List.of());
    }
    return table.sharesDeleteObjects()
        ? sharedVectors.storeVectors(
            files,
            layout,
            () -> leases.acquireKeyPrefix(table, request.head(), request.scan().getSnapshotId()))
        : CompletableFuture.supplyAsync(
            () -> resources.vectors().convertVectors(files, layout, () -> {}),
            resources.threads().requests());
  }
}
