package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.client.BatchId;
import io.tablelog.client.MigrationStep;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Fences a table's source, and commits its last state together with the change of ownership. Every
 * step is idempotent.
 */
record Adoption(
    Table table, MigrationSource followed, SourceStorage storage, MigrationOptions options) {
  MigrationResult adoptSource() {
    if (followed.getPhase() == MigrationSource.Phase.ADOPTED) {
      return addPositions(
          new MigrationResult(
              followed.getVersion(), followed.getSnapshotId(), true, 0, 0, Map.of(), List.of()));
    }
    checkArgument(
        followed.getIsInCatalog() != options.catalogProperties.isEmpty(),
        "adopt needs --catalog if and only if the last migrate had it");
    OwnerMarker marker = new OwnerMarker(storage, followed.getRoot(), table);
    marker.checkAvailable();

    // Whatever takes time in proportion to the table, or may be refused, precedes the fence.
    CatchUp first = beginCatchUp();
    var unused = readPositions(first.getSource());
    long verifiedVersion = first.commitChanges(/* verifiesFiles= */ false, () -> {}).version();
    FilePresence.checkAllFiles(
        storage, table.getSnapshotAt(verifiedVersion), followed.getRoot(), options.listener);
    Optional<SourceTable> fenced = fenceSource();
    try {
      options.listener.reportProgress("Committing the source's last changes", 0, 0);
      CatchUp last = beginCatchUp();
      last.setAdoption(readPositions(last.getSource()));
      return addPositions(
          last.commitChanges(
              /* verifiesFiles= */ true,
              () -> {
                last.getSource().checkFinalState();
                marker.createMarker();
              }));
    } catch (IllegalArgumentException refusal) {
      Snapshot head = table.getSnapshot();
      if (head.findFollowedSource().isEmpty()) {
        return new Adoption(table, MigrationStep.findSource(head).orElseThrow(), storage, options)
            .adoptSource();
      }
      // The fence must stay if another table has adopted the source.
      marker.checkAvailable();
      throw fenced.isEmpty()
          ? refusal
          : new IllegalArgumentException(
              "%s. The source is fenced; to write to it again, %s"
                  .formatted(refusal.getMessage(), fenced.get().describeFenceRemoval()),
              refusal);
    }
  }

  /** Returns empty if the adoption is forced, and the source cannot be fenced. */
  private Optional<SourceTable> fenceSource() {
    while (true) {
      CatchUp catchUp = beginCatchUp();
      catchUp.commitChanges(/* verifiesFiles= */ true, () -> {});
      try {
        if (catchUp.getSource().tryFence()) {
          return Optional.of(catchUp.getSource());
        }
      } catch (UnsupportedOperationException e) {
        checkArgument(
            options.isForced,
            "it cannot be fenced, because %s. Otherwise stop all of its writers for good, and give --force",
            e.getMessage());
        return Optional.empty();
      }
    }
  }

  private CatchUp beginCatchUp() {
    Snapshot head = table.getSnapshot();
    return new CatchUp(
        table.getCatalog(),
        table.getName(),
        head,
        MigrationStep.findSource(head).orElseThrow().getLocation(),
        storage,
        options);
  }

  private static List<StreamPosition> readPositions(SourceTable source) {
    Map<String, Long> positions =
        new TreeMap<>(Maps.filterValues(source.readStreamPositions(), number -> number >= 0));
    checkArgument(
        positions.size() <= MigrationSources.MAX_STREAM_POSITION_COUNT,
        "it has %s stream positions, but the limit is %s; expire old ones with delta.setTransactionRetentionDuration or expire_snapshots",
        positions.size(),
        MigrationSources.MAX_STREAM_POSITION_COUNT);
    return positions.entrySet().stream()
        .map(position -> BatchId.of(position.getKey(), position.getValue()))
        .map(
            batch ->
                StreamPosition.newBuilder()
                    .setWriterId(batch.writerId())
                    .setBatchNumber(batch.batchNumber())
                    .build())
        .toList();
  }

  private MigrationResult addPositions(MigrationResult result) {
    Map<String, Long> positions = new TreeMap<>();
    MigrationStep.readStreamPositions(table.getSnapshot())
        .forEach(position -> positions.put(position.getWriterId(), position.getBatchNumber()));
    return new MigrationResult(
        result.version(),
        result.sourceSnapshotId(),
        result.duplicate(),
        result.addedFileCount(),
        result.removedFileCount(),
        positions,
        result.warnings());
  }
}
