package io.tablelog.client.internal.commit;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.DurableLease;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.internal.session.RestoreHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.commit.ImportLocations;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.TimestampedEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The import of a location whose overlapping imports have all been undone by restores. It adds only
 * copies, because the file index needs a path to keep one description.
 *
 * @param restoreVersions all restores after the first overlapping import, as of {@code readVersion}
 */
public record RepeatedImport(
    Table table, String location, long readVersion, List<Long> restoreVersions) {
  /** Reads the table's whole log. Returns empty unless each overlapping import is undone. */
  public static Optional<RepeatedImport> prepareImport(Table table, String location) {
    String normalizedLocation = ExternalStores.normalizeLocation(location);
    long readVersion = table.getSnapshot().getVersion();
    TableSession session = table.getAsync().getSession();
    List<Long> importVersions = new ArrayList<>();
    NavigableMap<Long, Long> restores = new TreeMap<>();
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setTable(session.getDirectory())
            .setAcceptsRedacted(true)
            .setThroughVersion(readVersion);
    while (request.getAfterVersion() < readVersion) {
      ChangesResponse page =
          Blocking.awaitResult(
              Failures.callTranslated(() -> session.getService().readChanges(request.build())));
      for (TimestampedEntry timestamped : page.getEntriesList()) {
        Entry entry = timestamped.getEntry();
        DataChange change = entry.getData();
        if (entry.hasCreate() && !entry.hasUndrop()) {
          importVersions.clear();
        } else if (change.getKind() == DataChange.Kind.RESTORE) {
          restores.put(entry.getVersion(), change.getRestoredVersion());
        } else if (ImportLocations.isOverlappingImport(change, normalizedLocation)) {
          importVersions.add(entry.getVersion());
        }
      }
      request.setAfterVersion(page.getThroughVersion());
    }
    if (importVersions.isEmpty()
        || importVersions.stream()
            .anyMatch(version -> RestoreHistory.followRestores(restores, version).isEmpty())) {
      return Optional.empty();
    }
    List<Long> restoreVersions = List.copyOf(restores.tailMap(importVersions.get(0)).keySet());
    return Optional.of(new RepeatedImport(table, normalizedLocation, readVersion, restoreVersions));
  }

  /**
   * Commits {@code copies}, which are uploads of {@code lease}.
   *
   * @throws CommitConflictException after a later restore, or a later import that overlaps
   */
  public Committed commitCopies(
      DurableLease lease, List<DataFile> copies, BatchId batch, DefinitionCheck check) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder().setRepeatsImport(true).setReadVersion(readVersion);
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setKind(DataChange.Kind.IMPORT)
        .setImportLocation(location);
    try {
      return Blocking.awaitCommit(
          table
              .getAsync()
              .commitExistingFiles(request.build(), FileList.of(copies), batch, "import", check));
    } catch (FilesAlreadyAddedException refusal) {
      // A committer of release 0.2.0 ignores repeats_import. Its refusal holds for a delayed copy
      // of the request only once the lease is closed.
      try {
        table.releaseLease(lease.getId());
        return table.findDuplicate(batch, "import").orElseThrow(() -> refusal);
      } catch (TableUnavailableException outage) {
        throw new CommitOutcomeUnknownException(String.valueOf(outage.getMessage()), outage);
      }
    }
  }
}
