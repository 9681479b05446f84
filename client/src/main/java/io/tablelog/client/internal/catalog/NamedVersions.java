package io.tablelog.client.internal.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.format.VersionBounds;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.service.TableNames;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Decides whether a name and a version identify one commit. */
public final class NamedVersions {
  private NamedVersions() {}

  /**
   * Returns why {@code version} of {@code name} need not be that of the table in {@code directory},
   * which has the name now. {@code DIRECTORY/} as the name declares that it is.
   */
  public static Optional<String> findRefusal(
      Catalog catalog, String name, String directory, long version) {
    if (version <= 0 || TableNames.parseDirectoryReference(name).isPresent()) {
      return Optional.empty();
    }
    long lastVersion = findPredecessorVersion(catalog, TableNames.normalizeName(name), directory);
    if (version <= lastVersion) {
      return Optional.of(
          "Version %d may belong to another table, which had the name %s %s"
              .formatted(
                  version,
                  name,
                  lastVersion == NameSuccession.UNKNOWN_VERSION
                      ? "up to a version that is unknown until `tablelog upgrade-warehouse` has run"
                      : "up to version " + lastVersion));
    }
    return ForcedPromotions.findVersionBefore(catalog, directory, version)
        .map(
            promotedVersion ->
                "Version %d may belong to another table, the source that %s replaced by a forced promotion at version %d"
                    .formatted(version, name, promotedVersion));
  }

  /**
   * Returns the name that the table in {@code directory} had at {@code version}, even if expired.
   */
  public static String findNameAtVersion(Catalog catalog, String directory, long version) {
    AsyncCatalog async = catalog.getAsync();
    ReadRequest request = ReadRequest.newBuilder().setTable(directory).build();
    ReadResponse head =
        Blocking.awaitResult(
            Failures.callTranslated(() -> async.createClient().service().readSnapshot(request)));
    // A rename is an alter entry, so it sets the definition version.
    boolean hasSameName =
        !head.hasNaming()
            || version >= head.getVersion()
            || (head.getExists() && head.getDefinitionVersion() <= version);
    LogReader log =
        new LogReader(
            directory, new Replica(async.getObjectStore(), directory).getStore(), new LogCache(0));
    TableNaming naming =
        hasSameName
            ? head.getNaming()
            : Blocking.awaitResult(
                async.retryDuringOutage(() -> replayNaming(log, head.getLogSequence(), version)));
    return TableNames.resolveNaming(directory, naming).getName();
  }

  private static CompletableFuture<TableNaming> replayNaming(
      LogReader log, long headSequence, long version) {
    AtomicReference<TableNaming> naming = new AtomicReference<>(TableNaming.getDefaultInstance());
    return log.visitRange(
            1,
            headSequence,
            file -> {
              for (LogRecord record : file.body().getRecordsList()) {
                if (record.getEntry().getVersion() > version) {
                  return completedFuture(false);
                } else if (record.getEntry().hasNaming()) {
                  naming.set(record.getEntry().getNaming());
                } else if (record.hasSetNaming()) {
                  naming.set(record.getSetNaming());
                }
              }
              return completedFuture(true);
            })
        .thenApply(unused -> naming.get());
  }

  static long findPredecessorVersion(Catalog catalog, String name, String directory) {
    return findRecordedBounds(catalog, name, directory)
        .map(VersionBounds::getPredecessorVersion)
        .orElse(0L);
  }

  /** Returns empty if the warehouse has no catalog, or the storage role may not read it. */
  public static Optional<VersionBounds> findRecordedBounds(
      Catalog catalog, String name, String directory) {
    CatalogState state =
        Blocking.awaitResult(catalog.getAsync().createClient().readStateIfAllowed());
    return state.hasCatalog()
        ? Optional.of(
            state
                .findEntry(directory)
                .orElse(DirectoryEntry.getDefaultInstance())
                .getVersionBounds()
                .toBuilder()
                .setPredecessorVersion(
                    NameSuccession.findPredecessorVersion(state, directory, name))
                .build())
        : Optional.empty();
  }
}
