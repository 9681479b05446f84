package io.tablelog.client.internal.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.View;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.ViewChange;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableNames;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and changes the views of a catalog. Thread-safe. */
public record Views(CatalogClient client, Scheduler scheduler) {
  public CompletableFuture<List<String>> listViews() {
    return client
        .readState()
        .thenCompose(
            state ->
                client.filterReadable(state.listViews().stream().map(ViewEntry::getName).toList()));
  }

  public CompletableFuture<Optional<View>> findView(String name) {
    return findEntry(name)
        .thenCompose(
            entry ->
                entry.isEmpty()
                    ? completedFuture(Optional.empty())
                    : client
                        .filterReadable(List.of(entry.get().getName()))
                        .thenApply(
                            readable -> {
                              if (readable.isEmpty()) {
                                throw new PermissionDeniedException(
                                    "The token lacks the read right on view " + name);
                              }
                              return entry.get();
                            })
                        .thenCompose(this::loadView));
  }

  private CompletableFuture<Optional<View>> loadView(ViewEntry entry) {
    return client
        .catalog()
        .readStorage(() -> client.log().getViewBodies().loadView(entry))
        .thenApply(view -> Optional.of(View.fromEntry(view)));
  }

  public CompletableFuture<Boolean> createView(View view) {
    return submitChange(ViewChange.newBuilder().setNext(view.toEntry(scheduler.nextRandomLong())));
  }

  public CompletableFuture<Boolean> createOrReplaceView(View view) {
    return CatalogClient.retryConflicts(
        () ->
            findEntry(view.name())
                .thenCompose(
                    previous ->
                        previous.isEmpty()
                            ? createViewOrConflict(view)
                            : submitChange(
                                removeEntry(previous.get())
                                    .setNext(view.toEntry(scheduler.nextRandomLong())))));
  }

  /** Reports a conflict if a concurrent request has created a view of the same name. */
  private CompletableFuture<Boolean> createViewOrConflict(View view) {
    return Futures.recoverFailure(
        createView(view),
        TableExistsException.class,
        refusal ->
            findEntry(view.name())
                .thenApply(
                    entry -> {
                      throw entry.isEmpty()
                          ? refusal
                          : new CommitConflictException(
                              "View %s was created concurrently".formatted(view.name()),
                              /* conflictingVersion= */ 0,
                              List.of());
                    }));
  }

  public CompletableFuture<Boolean> renameView(String name, String newName) {
    return CatalogClient.retryConflicts(
        () ->
            findEntry(name)
                .thenCompose(
                    previous ->
                        previous.isEmpty()
                            ? completedFuture(false)
                            : submitChange(
                                removeEntry(previous.get())
                                    .setNext(
                                        previous.get().toBuilder()
                                            .setName(TableNames.normalizeName(newName))))));
  }

  public CompletableFuture<Boolean> dropView(String name) {
    return CatalogClient.retryConflicts(
        () ->
            findEntry(name)
                .thenCompose(
                    previous ->
                        previous.isEmpty()
                            ? completedFuture(false)
                            : submitChange(removeEntry(previous.get()))));
  }

  private CompletableFuture<Optional<ViewEntry>> findEntry(String name) {
    CompletableFuture<Optional<ViewEntry>> entry =
        client.readState().thenApply(state -> state.findView(TableNames.normalizeName(name)));
    // No view has a name that a directory holds.
    return entry.exceptionallyCompose(
        failure ->
            CatalogLog.isDenial(failure)
                ? client
                    .findDirectory(name)
                    .thenCompose(
                        holder -> holder.isPresent() ? completedFuture(Optional.empty()) : entry)
                : entry);
  }

  private static ViewChange.Builder removeEntry(ViewEntry entry) {
    return ViewChange.newBuilder()
        .setPrevious(ViewEntry.newBuilder().setName(entry.getName()).setId(entry.getId()));
  }

  private CompletableFuture<Boolean> submitChange(ViewChange.Builder change) {
    return client.submitChange(CatalogChange.newBuilder().setChangeView(change));
  }
}
