package io.tablelog.flink.source;

import io.tablelog.client.ResumeRefusedException;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.connection.TableConnection;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@code TablelogSource.Builder}, with the table as it was at submission.
 *
 * @param version the version that has {@code definition}
 * @param columns the fields to read, with the nullability that the job expects
 * @param keyFields the fields that the job takes for a primary key, whether or not it reads them
 * @param fileFilter selects the files of the initial snapshot; the job itself filters their rows
 * @param start the position of a job without state
 * @param startRefusal why a job without state cannot start, or null
 * @param endsAtHead whether the source is bounded, and the user has not chosen its last version
 */
public record SourceSettings(
    TableConnection connection,
    String tableReference,
    long version,
    TableDefinition definition,
    List<Field> columns,
    List<Field> keyFields,
    Predicate fileFilter,
    SourcePosition start,
    @Nullable String startRefusal,
    boolean endsAtHead,
    boolean skipsChangeCommits,
    Duration pollInterval)
    implements Serializable {
  public SourceSettings withColumns(List<Field> newColumns) {
    return withScan(List.copyOf(newColumns), keyFields, fileFilter, start);
  }

  public SourceSettings withKeyFields(List<Field> newKeyFields) {
    return withScan(columns, List.copyOf(newKeyFields), fileFilter, start);
  }

  public SourceSettings withFileFilter(Predicate newFileFilter) {
    return withScan(columns, keyFields, newFileFilter, start);
  }

  public SourceSettings withStart(SourcePosition newStart) {
    return withScan(columns, keyFields, fileFilter, newStart);
  }

  private SourceSettings withScan(
      List<Field> newColumns,
      List<Field> newKeyFields,
      Predicate newFileFilter,
      SourcePosition newStart) {
    return new SourceSettings(
        connection,
        tableReference,
        version,
        definition,
        newColumns,
        newKeyFields,
        newFileFilter,
        newStart,
        startRefusal,
        endsAtHead,
        skipsChangeCommits,
        pollInterval);
  }

  public boolean isChangelog() {
    return start.isChangelog();
  }

  /** Returns whether the source may emit updates and deletes, unlike a read of one version. */
  public boolean emitsChanges() {
    return isChangelog() && !(start.isInSnapshot() && start.isBounded());
  }

  /** Returns a client that also reads the versions before an undrop. */
  TableClient openTable() {
    TableClient client =
        TableClient.openTable(
            connection, tableReference, start.tableId(), TableConnection.DEFAULT_OWNER);
    try {
      return new TableClient(client.catalog(), client.table().resumeReader(start.tableId(), 0));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Returns {@code stored} with the table's current id, or fails a job that cannot continue it. */
  SourcePosition resumePosition(SourcePosition stored) {
    if (stored.isChangelog() != start.isChangelog() || stored.isBounded() != start.isBounded()) {
      throw JobFailures.createPermanentFailure(
          "The state of the source of %s was stored with changelog=%s and streaming=%s. Resume with these settings"
              .formatted(connection, stored.isChangelog(), !stored.isBounded()));
    }
    if (!stored.tableId().equals(start.tableId())) {
      try (TableClient client = openTable()) {
        var unused = client.table().resumeReader(stored.tableId(), stored.version());
      } catch (ResumeRefusedException e) {
        throw JobFailures.createPermanentFailure(
            "The source of %s cannot resume. %s".formatted(connection, e.getMessage()), e);
      }
    }
    return stored.withTableId(start.tableId());
  }

  /** Fails the job if {@code requiredVersion} has expired. */
  void checkRetained(Table table, long requiredVersion) {
    try {
      var unused = table.getSnapshotAt(requiredVersion);
    } catch (VersionUnavailableException e) {
      throw createExpiryFailure(table, requiredVersion, e);
    }
  }

  RuntimeException createExpiryFailure(
      Table table, long expiredVersion, VersionUnavailableException cause) {
    long promotedVersion = table.getIdentity().findPromotedVersion().orElse(-1);
    if (expiredVersion <= promotedVersion) {
      return JobFailures.createPermanentFailure(
          ("%s is a promoted replica without the rows of version %d, which has expired or precedes its backup. If the original warehouse"
                  + " retains them, resume the job there until it has read version %d, and then move it. Otherwise start it without state and with empty output")
              .formatted(connection, expiredVersion, promotedVersion),
          cause);
    }
    return JobFailures.createPermanentFailure(
        "The source's position has expired: %s no longer retains the rows of version %d. Start the job without state and with empty output, and raise the table's retention if jobs lag this far"
            .formatted(connection, expiredVersion),
        cause);
  }
}
