package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * An alteration that dropped columns or struct members, whose values stay in the table's files
 * until a rewrite.
 *
 * @param previousDefinition the last definition with the fields {@code fieldIds}
 * @param fieldIds empty for the fields of an earlier incarnation or of a migration's source, which
 *     are all those that neither {@code previousDefinition} nor another drop has
 */
public record ColumnDrop(
    long version, long timestampMs, TableDefinition previousDefinition, Set<Integer> fieldIds) {
  /**
   * Yields the drops that led to {@code definition}, which {@code definitionVersion} set, oldest
   * first. They omit the fields that a later definition has again.
   */
  public static CompletableFuture<List<ColumnDrop>> listDrops(
      LogReader log, long headSequence, long definitionVersion, TableDefinition definition) {
    if (getFieldIds(definition).size() == definition.getLastFieldId()) {
      return completedFuture(List.of());
    }
    Deque<ColumnDrop> drops = new ArrayDeque<>();
    Set<Integer> laterIds = new HashSet<>();
    Alteration[] later = new Alteration[1];
    return readAlteration(log, headSequence, definitionVersion)
        .thenAccept(last -> later[0] = last)
        .thenCompose(
            unused ->
                Futures.repeatStep(
                    () ->
                        later[0].baseVersion() == 0
                            ? completedFuture(false)
                            : readAlteration(log, headSequence, later[0].baseVersion())
                                .thenApply(
                                    earlier -> {
                                      laterIds.addAll(getFieldIds(later[0].definition()));
                                      later[0]
                                          .findDrop(earlier.definition(), laterIds)
                                          .ifPresent(drops::addFirst);
                                      later[0] = earlier;
                                      return true;
                                    })))
        .thenApply(
            unused -> {
              // No entry refers to the alterations of an earlier incarnation, so their erasure is
              // due at once.
              if (later[0].hasEarlierFiles()) {
                drops.addFirst(new ColumnDrop(0, 0, definition, Set.of()));
              }
              return List.copyOf(drops);
            });
  }

  /**
   * Yields the drop of the fields that a source had lost when its last step {@code version} ran.
   */
  public static CompletableFuture<ColumnDrop> readSourceDrop(
      LogReader log, long headSequence, long version, TableDefinition definition) {
    return LogSearch.findVersion(log, headSequence, version)
        .thenCompose(log::readFile)
        .thenApply(
            file -> new ColumnDrop(version, file.body().getTimestampMs(), definition, Set.of()));
  }

  /** An entry that sets the definition. The {@code baseVersion} of a creation is 0. */
  private record Alteration(
      long version,
      long baseVersion,
      boolean hasEarlierFiles,
      long timestampMs,
      TableDefinition definition) {
    Optional<ColumnDrop> findDrop(TableDefinition previous, Set<Integer> laterIds) {
      Set<Integer> droppedIds = Sets.difference(getFieldIds(previous), laterIds);
      return droppedIds.isEmpty()
          ? Optional.empty()
          : Optional.of(new ColumnDrop(version, timestampMs, previous, Set.copyOf(droppedIds)));
    }
  }

  private static Set<Integer> getFieldIds(TableDefinition definition) {
    return definition.getSchema().getFieldsById().keySet();
  }

  private static CompletableFuture<Alteration> readAlteration(
      LogReader log, long headSequence, long version) {
    return LogSearch.findVersion(log, headSequence, version)
        .thenCompose(log::readFile)
        .thenApply(
            file -> {
              Entry entry =
                  file.getEntries().stream()
                      .filter(other -> other.getVersion() == version)
                      .findFirst()
                      .orElseThrow();
              return new Alteration(
                  version,
                  entry.getAlter().getBaseDefinitionVersion(),
                  entry.hasUndrop() || entry.hasRestoredTable(),
                  file.body().getTimestampMs(),
                  TableDefinitionCodec.decodeDefinition(
                      entry.hasAlter() ? entry.getAlter().getDefinition() : entry.getCreate()));
            });
  }
}
