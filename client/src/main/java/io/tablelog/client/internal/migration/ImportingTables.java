package io.tablelog.client.internal.migration;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.Catalog;
import io.tablelog.client.DroppedTable;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.commit.ImportLocations;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableVersion;
import io.tablelog.storage.StorageException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the tables of a warehouse that may list files of a location, as far as the caller may read.
 */
public record ImportingTables(Catalog catalog, String location) {
  private static final int CONCURRENCY = 16;

  /**
   * Maps each name to the last version that may have added such a file. Omits a table that has only
   * migrated from the location, or is still loading. Blocks.
   */
  Map<String, Long> findLastVersions() {
    return Blocking.awaitResult(
            skipUnreadable(catalog.getAsync().listTables(), List.<String>of())
                .thenCompose(
                    names ->
                        Futures.mapConcurrently(
                            names,
                            CONCURRENCY,
                            name -> skipUnreadable(selectName(name), Optional.empty()))))
        .stream()
        .flatMap(Optional::stream)
        .collect(toImmutableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Maps the reference of each table whose undrop would list such a file to one of those files.
   * Blocks.
   */
  Map<String, String> findDroppedFiles() {
    return Blocking.awaitResult(
            listReferences()
                .thenCompose(
                    all ->
                        Futures.mapConcurrently(
                            all,
                            CONCURRENCY,
                            name -> skipUnreadable(findDroppedFile(name), Optional.empty()))))
        .stream()
        .flatMap(Optional::stream)
        .collect(toImmutableMap(Map.Entry::getKey, Map.Entry::getValue, (first, second) -> first));
  }

  /** Yields the tables, live or dropped, of which a retained version may list such a file. */
  public CompletableFuture<List<TableEngine>> findEngines() {
    return listReferences()
        .thenCompose(
            names ->
                Futures.mapConcurrently(
                    names,
                    CONCURRENCY,
                    name -> skipUnreadable(selectEngine(name), Optional.empty())))
        .thenApply(engines -> engines.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<TableEngine>> selectEngine(String name) {
    return Failures.callTranslated(
        () ->
            catalog
                .getAsync()
                .resolveDirectory(name)
                .thenApply(catalog::getEngine)
                .thenCompose(
                    engine ->
                        engine
                            .confirmHead()
                            .thenApply(
                                head ->
                                    Optional.of(engine)
                                        .filter(
                                            unused ->
                                                !head.getHeader().hasDefinition()
                                                    || findLastVersion(head.getHeader())
                                                        .isPresent()))));
  }

  private CompletableFuture<List<String>> listReferences() {
    // A table stays listed if the process that dropped it could not write the catalog.
    return skipUnreadable(catalog.getAsync().listDroppedTables(), List.<DroppedTable>of())
        .thenCombine(
            skipUnreadable(catalog.getAsync().listTables(), List.<String>of()),
            (dropped, listed) ->
                Stream.concat(
                        dropped.stream()
                            .map(table -> TableNames.referToDirectory(table.directory())),
                        listed.stream())
                    .toList());
  }

  private CompletableFuture<Optional<Map.Entry<String, String>>> findDroppedFile(String name) {
    return Failures.callTranslated(
        () ->
            catalog
                .getAsync()
                .resolveDirectory(name)
                .thenCompose(
                    directory ->
                        searchLastVersion(catalog.getEngine(directory))
                            .thenApply(
                                found ->
                                    found.map(
                                        path ->
                                            Map.entry(
                                                TableNames.referToDirectory(directory), path)))));
  }

  /** An undrop brings back only the last version, and fails once that has expired. */
  private CompletableFuture<Optional<String>> searchLastVersion(TableEngine engine) {
    return engine
        .confirmHead()
        .thenCompose(
            head ->
                head.getHeader().hasDefinition() || head.getVersion() == 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : engine.runAtVersion(head.getVersion() - 1, this::findFileUnderRoot));
  }

  private CompletableFuture<Optional<String>> findFileUnderRoot(TableVersion last) {
    Optional<MigrationSource> source = MigrationSources.findSource(last.header());
    boolean canBeUndropped =
        source.stream().allMatch(found -> found.getPhase() == MigrationSource.Phase.ADOPTED);
    if (!canBeUndropped || findLastVersion(last.header()).isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Predicate<String> isUnderRoot = createRootFilter(source);
    AtomicReference<Optional<String>> path = new AtomicReference<>(Optional.empty());
    return last.files()
        .visitFiles(
            StatisticsSelection.NONE,
            file -> {
              if (isUnderRoot.test(file.getPhysicalPath())) {
                path.set(Optional.of(file.getPhysicalPath()));
              }
            })
        .thenApply(unused -> requireNonNull(path.get()));
  }

  /** Matches the paths under the location, except those under the root of {@code ownSource}. */
  Predicate<String> createRootFilter(Optional<MigrationSource> ownSource) {
    String rootPrefix = location + "/";
    // A table in a subdirectory has files of its own there.
    Optional<String> nestedPrefix =
        ownSource
            .map(source -> source.getRoot() + "/")
            .filter(prefix -> prefix.startsWith(rootPrefix));
    return path -> path.startsWith(rootPrefix) && nestedPrefix.filter(path::startsWith).isEmpty();
  }

  private CompletableFuture<Optional<Map.Entry<String, Long>>> selectName(String name) {
    return Failures.callTranslated(
        () ->
            catalog
                .getAsync()
                .resolveDirectory(name)
                .thenCompose(directory -> catalog.getEngine(directory).confirmHead())
                .thenApply(
                    head ->
                        findLastVersion(head.getHeader())
                            .map(version -> Map.entry(name, version))));
  }

  /** A migration's source, such as a shallow clone, can list files outside its own root. */
  private Optional<Long> findLastVersion(TableHeader header) {
    if (!MigrationSources.isReadable(header)) {
      return Optional.empty();
    }
    return hasImport(header)
        ? Optional.of(header.getVersion())
        : MigrationSources.findSource(header)
            .filter(source -> !source.getRoot().equals(location))
            .map(MigrationSource::getVersion);
  }

  private boolean hasImport(TableHeader header) {
    List<String> roots = header.getSourcesList().stream().map(MigrationSource::getRoot).toList();
    return header.getImportLocationsList().stream()
        .anyMatch(
            imported ->
                !roots.contains(imported) && ImportLocations.haveOverlap(imported, location));
  }

  /**
   * A table that is denied, dropped or damaged must not block another. An outage fails the call.
   */
  private static <T> CompletableFuture<T> skipUnreadable(CompletableFuture<T> read, T fallback) {
    return Futures.recoverFailure(
        read,
        RuntimeException.class,
        failure ->
            failure instanceof StorageException
                    || (failure instanceof TablelogException
                        && !(failure instanceof TableUnavailableException))
                ? CompletableFuture.completedFuture(fallback)
                : CompletableFuture.failedFuture(failure));
  }
}
