package io.tablelog.client.internal.catalog;

import static io.tablelog.client.internal.support.Blocking.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import io.tablelog.client.Catalog;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.MissingObjects;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.log.ReplicaGuardException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Finds the tables that were dropped with a name, and that the catalog no longer lists under it: a
 * successor has taken the directory to another name, or the expiry of the table has removed its
 * entry.
 */
public final class FormerDrops {
  private static final int CONCURRENCY = 16;

  private final Catalog catalog;
  private final String name;
  private final CatalogState state;

  /** Whether the catalog records that a table in another directory has had the name. */
  private final boolean hasPredecessor;

  private final List<DirectoryEntry> candidates;

  /** The version that dropped a table in {@code directory}. */
  public record Drop(String directory, long version) {}

  /**
   * Lists the directories that the searches will read, which exclude {@code ownDirectory}.
   *
   * @param listedDirectories those of the dropped tables that the catalog lists under {@code name}
   */
  public FormerDrops(
      Catalog catalog, String name, String ownDirectory, Set<String> listedDirectories) {
    this.catalog = catalog;
    this.name = TableNames.normalizeName(name);
    CatalogClient client = catalog.getAsync().createClient();
    this.state = awaitResult(client.readStateIfAllowed());
    this.hasPredecessor = NameSuccession.findPredecessorVersion(state, ownDirectory, this.name) > 0;
    Set<String> excludedDirectories = Sets.union(listedDirectories, Set.of(ownDirectory));
    this.candidates =
        !state.hasCatalog() || awaitResult(client.isOnlyDirectoryOfName(this.name, ownDirectory))
            ? List.of()
            : Stream.concat(streamRecordedCandidates(), streamUnrecordedDirectories())
                .filter(entry -> !excludedDirectories.contains(entry.getDirectory()))
                .toList();
  }

  /**
   * Returns the directories of all tables that were dropped as {@code name}, apart from {@code
   * ownDirectory}; none for {@code DIRECTORY/}. Each has the version of that drop if another table
   * has used it since, or if the catalog no longer lists it. The result is absent if there may be
   * some, and storage denies the search. The other parameters are those of {@link
   * #findDropVersions}.
   */
  public static Optional<Map<String, OptionalLong>> findDirectories(
      Catalog catalog,
      String name,
      String ownDirectory,
      Set<String> searchedDirectories,
      boolean searchesReusedDirectories) {
    Map<String, OptionalLong> dropVersions = new LinkedHashMap<>();
    if (TableNames.parseDirectoryReference(name).isPresent()) {
      return Optional.of(dropVersions);
    }
    try {
      awaitResult(catalog.getAsync().listDroppedNamesakes(name, ownDirectory))
          .forEach(directory -> dropVersions.put(directory, OptionalLong.empty()));
      new FormerDrops(catalog, name, ownDirectory, dropVersions.keySet())
          .findDropVersions(searchedDirectories, searchesReusedDirectories)
          .forEach((directory, version) -> dropVersions.put(directory, OptionalLong.of(version)));
      return Optional.of(dropVersions);
    } catch (TablelogException failure) {
      if (CatalogLog.isDenial(failure)) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /**
   * Returns an unerased drop under {@code name}, if the name resolves to no directory because the
   * dropped table's successor has been renamed.
   */
  public static Optional<Drop> findDropOfFreeName(Catalog catalog, String name) {
    try {
      var unused = catalog.resolveDirectory(name);
      return Optional.empty();
    } catch (TableNotFoundException free) {
      return new FormerDrops(catalog, name, /* ownDirectory= */ "", Set.of())
              .findDropVersions(new HashSet<>(), /* searchesReusedDirectories= */ true)
              .entrySet()
              .stream()
              .findFirst()
              .map(drop -> new Drop(drop.getKey(), drop.getValue()));
    }
  }

  private Stream<DirectoryEntry> streamRecordedCandidates() {
    return state.listEntries().stream()
        // The entry of an unpromoted replica has neither flag.
        .filter(entry -> entry.getExists() || entry.getIsDropped())
        .filter(
            entry -> DirectoryHead.mayHaveRenamedSuccessor(entry) || entry.getName().equals(name));
  }

  /** A numbered directory loses its entry when its table expires, which precedes the erasure. */
  private Stream<DirectoryEntry> streamUnrecordedDirectories() {
    return awaitResult(catalog.getAsync().listTableDirectories()).stream()
        .filter(directory -> !TableNames.isValid(directory) && !hasEntry(directory))
        .map(
            directory ->
                DirectoryEntry.newBuilder()
                    .setDirectory(directory)
                    .setName(TableNames.getInitialName(directory))
                    .build());
  }

  private boolean hasEntry(String directory) {
    return state.findEntry(directory).isPresent();
  }

  /**
   * Returns, by directory, the version of the last drop under the name that erasure has not passed.
   *
   * @param searchedDirectories the directories without an entry that earlier calls have read. No
   *     table can be created in those, so this call skips them, and adds the others.
   * @param searchesReusedDirectories whether to search for late uploads in the directories that a
   *     later table uses. That replays their logs, so a periodic search leaves it to full sweeps.
   */
  private Map<String, Long> findDropVersions(
      Set<String> searchedDirectories, boolean searchesReusedDirectories) {
    List<DirectoryEntry> entries =
        candidates.stream()
            .filter(
                entry ->
                    hasEntry(entry.getDirectory())
                        || !searchedDirectories.contains(entry.getDirectory()))
            .toList();
    List<Optional<Long>> versions =
        searchDirectories(
            entries,
            (engine, droppedName) ->
                ErasureQueries.findUnerasedDrop(
                    engine, droppedName, searchesReusedDirectories && hasPredecessor));
    Map<String, Long> versionsByDirectory = new TreeMap<>();
    for (int index = 0; index < entries.size(); index++) {
      String directory = entries.get(index).getDirectory();
      Optional<Long> version = versions.get(index);
      if (version.orElse(0L) > 0) {
        versionsByDirectory.put(directory, version.orElseThrow());
      } else if (version.isPresent() && !hasEntry(directory)) {
        searchedDirectories.add(directory);
      }
    }
    return versionsByDirectory;
  }

  /** Names the import locations of those tables, whose files remain after the erasure. */
  public Optional<ErasureDelay> describeImportedFiles() {
    Set<String> locations = new TreeSet<>();
    // The search reads a directory's log, which may be long if another table still uses it.
    List<DirectoryEntry> entries =
        candidates.stream().filter(entry -> hasPredecessor || !entry.getExists()).toList();
    searchDirectories(entries, ErasureQueries::findDroppedImports)
        .forEach(found -> found.ifPresent(locations::addAll));
    return locations.isEmpty()
        ? Optional.empty()
        : Optional.of(ErasureQueries.describeDroppedImports(locations));
  }

  /** Returns the result of {@code query} for each entry, or empty if its directory was skipped. */
  private <T> List<Optional<T>> searchDirectories(
      List<DirectoryEntry> entries, BiFunction<TableEngine, String, CompletableFuture<T>> query) {
    return awaitResult(
        Futures.mapConcurrently(
            entries,
            CONCURRENCY,
            entry ->
                Futures.recoverFailure(
                    catalog
                        .getAsync()
                        .retryDuringOutage(
                            () -> query.apply(catalog.getEngine(entry.getDirectory()), name))
                        .thenApply(Optional::of),
                    TablelogException.class,
                    failure -> {
                      skipOrThrow(entry, failure);
                      return completedFuture(Optional.empty());
                    })));
  }

  private void skipOrThrow(DirectoryEntry entry, TablelogException failure) {
    String directory = entry.getDirectory();
    boolean isDenial = CatalogLog.isDenial(failure);
    if (failure instanceof TableUnavailableException) {
      throw failure;
    }
    // Only `backup` erases a replica.
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(ReplicaGuardException.class::isInstance)) {
      return;
    }
    // A directory without an entry may have had any name.
    boolean mayHaveHadName = hasPredecessor && !hasEntry(directory);
    // Most re-created tables were never renamed, and their damage must not fail another's purge.
    String initialName = TableNames.getInitialName(directory);
    if (!mayHaveHadName && entry.getName().equals(initialName) && !initialName.equals(name)) {
      LoggerFactory.getLogger(FormerDrops.class)
          .warn(
              "Cannot search {}/ for a table that was dropped as {}: {}",
              directory,
              name,
              failure.getMessage());
      return;
    }
    if (MissingObjects.isMissingObject(failure) || isDenial) {
      throw failure;
    }
    throw new TablelogException(
        "Cannot tell whether %s/ holds a table that was dropped as %s; repair it, or name a DIRECTORY/ instead. %s"
            .formatted(directory, name, failure.getMessage()),
        failure);
  }
}
