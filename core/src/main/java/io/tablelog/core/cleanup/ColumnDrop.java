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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * An alteration that dropped columns or struct members, whose values stay in the table's files
 * until a rewrite.
 *
 * @param previousDefinition the last definition with the fields {@code fieldIds}
 */
public record ColumnDrop(
    long version, long timestampMs, TableDefinition previousDefinition, Set<Integer> fieldIds) {
  /**
   * Yields the drops that led to {@code definition}, which {@code definitionVersion} set, oldest
   * first.
   */
  public static CompletableFuture<List<ColumnDrop>> listDrops(
      LogReader log, long headSequence, long definitionVersion, TableDefinition definition) {
    if (getFieldIds(definition).size() == definition.getLastFieldId()) {
      return completedFuture(List.of());
    }
    Deque<ColumnDrop> drops = new ArrayDeque<>();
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
                                      later[0]
                                          .findDrop(earlier.definition())
                                          .ifPresent(drops::addFirst);
                                      later[0] = earlier;
                                      return true;
                                    })))
        .thenApply(unused -> List.copyOf(drops));
  }

  /** An entry that sets the definition. The {@code baseVersion} of a creation is 0. */
  private record Alteration(
      long version, long baseVersion, long timestampMs, TableDefinition definition) {
    Optional<ColumnDrop> findDrop(TableDefinition previous) {
      Set<Integer> droppedIds = Sets.difference(getFieldIds(previous), getFieldIds(definition));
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
                  file.body().getTimestampMs(),
                  TableDefinitionCodec.decodeDefinition(
                      entry.hasAlter() ? entry.getAlter().getDefinition() : entry.getCreate()));
            });
  }
}
