package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The columns and struct members that a table has dropped, whose values stay in its files until a
 * rewrite.
 *
 * @param lastDropVersion 0 if there are none
 */
public record DroppedColumns(Set<Integer> fieldIds, long lastDropVersion) {
  public static final DroppedColumns NONE = new DroppedColumns(Set.of(), 0);

  /**
   * Follows the alterations backward from {@code definition}, which {@code definitionVersion} set.
   */
  public static CompletableFuture<DroppedColumns> findColumns(
      LogReader log, long headSequence, long definitionVersion, TableDefinition definition) {
    Set<Integer> liveIds = definition.getSchema().getFieldsById().keySet();
    if (!mayExistIn(definition)) {
      return completedFuture(NONE);
    }
    Set<Integer> droppedIds = new TreeSet<>();
    AtomicLong version = new AtomicLong(definitionVersion);
    AtomicLong lastDropVersion = new AtomicLong();
    return Futures.repeatStep(
            () ->
                readEntry(log, headSequence, version.get())
                    .thenApply(
                        entry -> {
                          Schema schema =
                              TableDefinition.fromProto(
                                      entry.hasAlter()
                                          ? entry.getAlter().getDefinition()
                                          : entry.getCreate())
                                  .getSchema();
                          droppedIds.addAll(
                              Sets.difference(schema.getFieldsById().keySet(), liveIds));
                          if (droppedIds.isEmpty()) {
                            lastDropVersion.set(entry.getVersion());
                          }
                          version.set(entry.getAlter().getBaseDefinitionVersion());
                          return entry.hasAlter();
                        }))
        .thenApply(
            unused ->
                droppedIds.isEmpty()
                    ? NONE
                    : new DroppedColumns(droppedIds, lastDropVersion.get()));
  }

  /** Returns whether {@code definition} has assigned a field id that is not live. */
  public static boolean mayExistIn(TableDefinition definition) {
    return definition.getSchema().getFieldsById().size() != definition.getLastFieldId();
  }

  /**
   * Returns whether {@code file} may store a dropped column. A writer that began before the drop
   * can add such a file later, which its statistics of {@link #fieldIds} show.
   */
  public boolean mayBeStoredIn(DataFile file) {
    return file.getAttributes().addedVersion().orElse(0) < lastDropVersion
        || fieldIds.stream().anyMatch(fieldId -> file.findStatistics(fieldId) != null);
  }

  private static CompletableFuture<Entry> readEntry(
      LogReader log, long headSequence, long version) {
    return LogSearch.findVersion(log, headSequence, version)
        .thenCompose(log::readFile)
        .thenApply(
            file ->
                file.getEntries().stream()
                    .filter(entry -> entry.getVersion() == version)
                    .findFirst()
                    .orElseThrow());
  }
}
