package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileOwnership;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.MigrationSource.Phase;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.state.MigrationSources;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Lets only a migration change a table until it is adopted, and orders the migration's steps. */
final class MigrationRules {
  private MigrationRules() {}

  /** Checks what needs no table state. */
  static void validateStep(DataChange change) {
    MigrationSource source = change.getSource();
    requireCondition(
        change.getKind() == DataChange.Kind.IMPORT
            && source.getRoot().equals(change.getImportLocation())
            && !source.getRoot().endsWith("/")
            && source.getPhase() != Phase.UNRECOGNIZED,
        "A step of a migration must be an import of root=%s, in a known phase",
        source.getRoot());
    int maxCount =
        source.getPhase() == Phase.ADOPTED ? MigrationSources.MAX_STREAM_POSITION_COUNT : 0;
    requireCondition(
        source.getStreamPositionsCount() <= maxCount
            && Comparators.isInStrictOrder(
                Lists.transform(source.getStreamPositionsList(), StreamPosition::getWriterId),
                Comparator.naturalOrder()),
        "A step in phase=%s can have at most %d stream positions, by ascending writer id",
        source.getPhase(),
        maxCount);
  }

  /** Checks an entry whose incarnation is current, or that creates the table. */
  static @Nullable Refusal checkEntry(
      CommitRequest request, LoadedCommit commit, TableHeaderOrBuilder header) {
    Entry entry = request.getRecord().getEntry();
    DataChange change = entry.getData();
    if (!request.getRecord().hasEntry()
        || entry.hasDrop()
        || (header.getSourcesCount() == 0 && !change.hasSource())) {
      return null;
    }
    MigrationSource current = MigrationSources.findSource(header).orElse(null);
    if (change.hasSource()) {
      Refusal refusal = checkStep(request, current, header);
      if (refusal != null) {
        return refusal;
      }
    } else if (current != null) {
      requireCondition(
          current.getPhase() == Phase.ADOPTED,
          "Table %s follows %s, so only migrate can change it; run adopt first",
          request.getTable(),
          current.getRoot());
      requireCondition(
          change.getKind() != DataChange.Kind.RESTORE
              || change.getRestoredVersion() >= current.getVersion(),
          "restoredVersion=%d precedes the adoption in version %d, so the source may have deleted its files",
          change.getRestoredVersion(),
          current.getVersion());
    }
    if (change.getKind() == DataChange.Kind.IMPORT) {
      header.getSourcesList().stream()
          .filter(FileOwnership::ownsRoot)
          .forEach(adopted -> checkOutsideRoot(commit, adopted.getRoot()));
    }
    return null;
  }

  private static @Nullable Refusal checkStep(
      CommitRequest request, @Nullable MigrationSource current, TableHeaderOrBuilder header) {
    if (request.hasCreation()) {
      requireCondition(
          request.getCreation().getReplacedIncarnation() == 0,
          "A migration cannot replace a table");
      return null;
    }
    // Every version is a step, so this makes the step conditional on the previous source snapshot.
    if (request.getReadVersion() != header.getVersion()) {
      return Refusals.createRefusal(
              Refusal.Reason.CONFLICT,
              "Another run has committed version %d after readVersion=%d",
              header.getVersion(),
              request.getReadVersion())
          .toBuilder()
          .setVersion(header.getVersion())
          .build();
    }
    MigrationSource next = request.getRecord().getEntry().getData().getSource();
    requireCondition(
        current != null
            && current.getPhase() != Phase.ADOPTED
            && next.getPhaseValue() >= current.getPhaseValue()
            && next.getRoot().equals(current.getRoot())
            && next.getTableId().equals(current.getTableId()),
        "Table %s does not follow root=%s with tableId=%s in phase=%s",
        request.getTable(),
        next.getRoot(),
        next.getTableId(),
        next.getPhase());
    return null;
  }

  /** Cleanup deletes a removed file under an adopted root, so only a restore may add it again. */
  private static void checkOutsideRoot(LoadedCommit commit, String root) {
    for (DataFile file : commit.getFiles().getAdded()) {
      requireCondition(
          !ImportLocations.containsPath(root, file.getPhysicalPath()),
          "path=%s lies under the adopted root=%s, where cleanup may delete it",
          file.getPhysicalPath(),
          root);
    }
  }
}
