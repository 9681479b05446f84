package io.tablelog.core.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds tables by name, and lists them. Thread-safe.
 *
 * @param readState reads the head of {@code log}
 * @param readHead reads the head of the log in a directory
 */
public record NameResolver(
    CatalogLog log,
    Supplier<CompletableFuture<CatalogState>> readState,
    Function<String, CompletableFuture<ReadResponse>> readHead) {
  static final int LIST_CONCURRENCY = 32;

  public CompletableFuture<DirectoryHead> readDirectory(String directory) {
    return readHead.apply(directory).thenApply(head -> new DirectoryHead(directory, head));
  }

  /**
   * Yields the directory that holds the normalized {@code name}, whose table need not exist. A
   * table's log confirms its own name, so the catalog is read only if the last known directory
   * lacks the table. A storage role without access to the catalog gets an answer only from a
   * directory that holds the name.
   */
  public CompletableFuture<Optional<DirectoryHead>> findDirectory(String name) {
    Optional<String> knownClaimant = log.getKnownState().findClaimant(name);
    CompletableFuture<Optional<DirectoryHead>> known = readClaimant(knownClaimant, name);
    // A failure may concern a table that has since been renamed.
    return known
        .handle(
            (head, failure) ->
                failure == null
                    ? head.filter(found -> found.hasTable(name)).isPresent()
                    : isTransient(failure))
        .thenCompose(
            isFinal ->
                isFinal
                    ? known
                    : readState
                        .get()
                        .thenCompose(
                            state ->
                                state.findClaimant(name).equals(knownClaimant)
                                    ? known
                                    : readClaimant(state.findClaimant(name), name))
                        .exceptionallyCompose(
                            failure ->
                                known.thenCompose(
                                    holder ->
                                        holder.isPresent() && CatalogLog.isDenial(failure)
                                            ? known
                                            : CompletableFuture.failedFuture(failure))));
  }

  /** Returns the sorted names of the existing tables of {@code entries}. */
  public static List<String> listTableNames(List<DirectoryEntry> entries) {
    return entries.stream()
        .filter(DirectoryEntry::getExists)
        .map(DirectoryEntry::getName)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Yields the current entries of {@code directories}, by ascending directory. It opens only those
   * that {@code state} lacks, has as pending, or may wrongly have as dropped.
   *
   * @param isListedAfter decides whether a table that failed to open is listed, or throws
   */
  public CompletableFuture<List<DirectoryEntry>> listEntries(
      CatalogState state, List<String> directories, Predicate<RuntimeException> isListedAfter) {
    List<DirectoryEntry> entries = new ArrayList<>();
    List<String> undecidedDirectories = new ArrayList<>();
    for (String directory : directories) {
      Optional<DirectoryEntry> entry = state.findEntry(directory);
      if (entry
          .map(known -> known.getPendingNamesCount() > 0 || allowsUnrecordedCreate(known))
          .orElse(TableNames.isValid(directory) || !state.hasCatalog())) {
        undecidedDirectories.add(directory);
      } else {
        entry.ifPresent(entries::add);
      }
    }
    return Futures.mapConcurrently(
            undecidedDirectories,
            LIST_CONCURRENCY,
            directory -> readEntry(state, directory, isListedAfter))
        .thenApply(
            opened ->
                Stream.concat(entries.stream(), opened.stream().flatMap(Optional::stream))
                    .sorted(Comparator.comparing(DirectoryEntry::getDirectory))
                    .toList());
  }

  /** Returns whether a process without access to the catalog can create a table here. */
  static boolean allowsUnrecordedCreate(DirectoryEntry entry) {
    return !entry.getExists()
        && !entry.getIsReleased()
        && entry.getName().equals(TableNames.getInitialName(entry.getDirectory()));
  }

  private CompletableFuture<Optional<DirectoryEntry>> readEntry(
      CatalogState state, String directory, Predicate<RuntimeException> isListedAfter) {
    return Futures.recoverFailure(
        readDirectory(directory).thenApply(head -> Optional.of(head.createEntry(state))),
        RuntimeException.class,
        failure ->
            completedFuture(
                isListedAfter.test(failure)
                    ? Optional.of(describeUnreadable(state, directory))
                    : Optional.empty()));
  }

  /** An unreadable log may have a table, whatever its entry says. */
  private static DirectoryEntry describeUnreadable(CatalogState state, String directory) {
    return state
        .findEntry(directory)
        .map(DirectoryEntry::toBuilder)
        .orElseGet(() -> DirectoryEntry.newBuilder().setName(TableNames.getInitialName(directory)))
        .setDirectory(directory)
        .setExists(true)
        .build();
  }

  private CompletableFuture<Optional<DirectoryHead>> readClaimant(
      Optional<String> claimant, String name) {
    return claimant.isEmpty()
        ? completedFuture(Optional.empty())
        : readDirectory(claimant.get())
            .thenApply(head -> Optional.of(head).filter(found -> found.holdsName(name)));
  }

  private static boolean isTransient(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof ServiceException service && service.isTransient());
  }
}
