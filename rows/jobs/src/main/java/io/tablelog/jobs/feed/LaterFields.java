package io.tablelog.jobs.feed;

import com.google.common.collect.Sets;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the fields whose stored values the feed inserts at a later step of a migration. It reads
 * each alteration once, from the last step backwards. Not thread-safe.
 */
final class LaterFields {
  private final Table table;
  private final Snapshot head;

  /** Maps the version of an alteration to the result of {@link #findInsertedIds} for it. */
  private final NavigableMap<Long, Set<Integer>> insertedIdsByVersion = new TreeMap<>();

  /** The alterations after this version have been read. */
  private long unreadVersion;

  interface AlterationPredicate {
    /** Returns whether the feed deletes and inserts all rows at {@code alterVersion}. */
    boolean changesValues(long alterVersion, TableDefinition previous, TableDefinition next);
  }

  LaterFields(Table table, Snapshot head) {
    this.table = table;
    this.head = head;
    unreadVersion = MigrationStep.findSource(head).map(MigrationSource::getVersion).orElse(0L);
  }

  /**
   * Returns the ids of the fields whose first declaration from {@code firstVersion} on satisfies
   * {@code predicate}. Any other field must keep its stored values, which no later change has.
   * {@code firstVersion} must not decrease between calls.
   */
  Set<Integer> findInsertedIds(long firstVersion, AlterationPredicate predicate) {
    try {
      while (unreadVersion > firstVersion) {
        readAlteration(firstVersion, predicate);
      }
    } catch (VersionUnavailableException loadingOrExpired) {
      unreadVersion = 0;
    }
    return getInsertedIds(firstVersion);
  }

  private Set<Integer> getInsertedIds(long firstVersion) {
    Map.Entry<Long, Set<Integer>> entry = insertedIdsByVersion.ceilingEntry(firstVersion);
    return entry == null ? Set.of() : entry.getValue();
  }

  private void readAlteration(long firstVersion, AlterationPredicate predicate) {
    Snapshot snapshot =
        unreadVersion == head.getVersion() ? head : table.getSnapshotAt(unreadVersion);
    long alterVersion = snapshot.getDefinitionVersion();
    if (alterVersion < firstVersion || alterVersion <= snapshot.getIncarnation()) {
      unreadVersion = 0;
      return;
    }
    TableDefinition next = snapshot.getDefinition();
    TableDefinition previous = table.getSnapshotAt(alterVersion - 1).getDefinition();
    Set<Integer> declaredIds =
        Sets.difference(
            next.getSchema().getFieldsById().keySet(),
            previous.getSchema().getFieldsById().keySet());
    Set<Integer> insertedIds = new HashSet<>(getInsertedIds(alterVersion));
    insertedIds.removeAll(declaredIds);
    if (!declaredIds.isEmpty() && predicate.changesValues(alterVersion, previous, next)) {
      insertedIds.addAll(declaredIds);
    }
    insertedIdsByVersion.put(alterVersion, insertedIds);
    unreadVersion = alterVersion - 1;
  }
}
