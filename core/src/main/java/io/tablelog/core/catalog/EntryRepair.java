package io.tablelog.core.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the catalog with a table's log, from which it differs after either has lost objects or
 * has been copied back from a backup. Thread-safe.
 */
public final class EntryRepair {
  private final NameClaims claims;

  /** {@code engines} reads and commits directly. */
  public EntryRepair(CatalogLog log, TableService engines) {
    this.claims = new NameClaims(log, engines);
  }

  /**
   * Yields a description of the difference, or of damage to the catalog. Yields none if the
   * warehouse has no catalog, or if the storage role cannot read it.
   */
  public CompletableFuture<Optional<String>> findProblem(String directory) {
    return Futures.recoverFailure(
        CatalogLog.ignoreDenial(claims.log().readState())
            .thenCompose(
                first -> claims.runAttempts(first, state -> compareEntry(state, directory))),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.INTERNAL
                ? completedFuture(Optional.of(String.valueOf(failure.getMessage())))
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * Makes the catalog agree with the log in {@code directory}. Fails with {@link
   * IllegalArgumentException} if another table or a view has its name.
   */
  public CompletableFuture<Void> repairEntry(String directory) {
    return Futures.recoverFailure(
        findProblem(directory)
            .thenCompose(
                problem ->
                    problem.isEmpty()
                        ? completedFuture(CatalogState.EMPTY)
                        : claims.runAttempts(
                            claims.log().getKnownState(), state -> attemptRepair(state, directory)))
            .thenAccept(unused -> {}),
        CatalogRefusal.class,
        used -> {
          throw new IllegalArgumentException(
              "Cannot record the name of the table in %s/ in the catalog: %s. Rename that one, and run `tablelog repair %s/` again"
                  .formatted(directory, used.getMessage(), directory));
        });
  }

  private CompletableFuture<Optional<String>> compareEntry(CatalogState state, String directory) {
    if (!state.hasCatalog()) {
      return completedFuture(Optional.empty());
    }
    return claims
        .readHead(directory)
        .thenCompose(
            table ->
                isRecorded(state, table)
                    ? completedFuture(Optional.empty())
                    : claims
                        .log()
                        .readState()
                        .thenApply(
                            later -> {
                              NameClaims.requireCurrent(
                                  later.findEntry(directory).equals(state.findEntry(directory)));
                              return Optional.of(
                                  "The catalog does not agree with the log of table %s about its name or its existence; run `tablelog repair %s/`"
                                      .formatted(table.getName(), directory));
                            }));
  }

  private static boolean isRecorded(CatalogState state, DirectoryHead table) {
    Optional<DirectoryEntry> entry = state.findEntry(table.directory());
    boolean isPending = entry.filter(known -> known.getPendingNamesCount() > 0).isPresent();
    if (!table.head().getExists()) {
      return isPending || entry.filter(DirectoryEntry::getExists).isEmpty();
    }
    return state.findClaimant(table.getName()).equals(Optional.of(table.directory()))
        && state.hasNamespace(TableNames.getNamespace(table.getName()))
        && (isPending
            || entry
                .map(known -> known.getExists() || NameResolver.allowsUnrecordedCreate(known))
                .orElse(true));
  }

  private CompletableFuture<CatalogState> attemptRepair(CatalogState state, String directory) {
    return claims
        .readHead(directory)
        .thenCompose(
            table -> {
              String name = table.getName();
              if (!table.holdsName(name)) {
                return claims.recordHead(state, table);
              }
              if (state.findView(name).isPresent()) {
                throw CatalogRefusal.refuseUsedName("View", name);
              }
              return state
                  .findClaimant(name)
                  .filter(claimant -> !claimant.equals(directory))
                  .map(claimant -> claims.revokeClaim(state, claimant, name))
                  .orElseGet(() -> claims.recordHead(state, table));
            });
  }
}
