package io.tablelog.core.engine;

import static io.tablelog.core.schema.TableDefinitionCodec.decodeDefinition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource.Phase;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.head.VersionResolver;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;

/**
 * Checks the version between the alteration and the data entry of a migration's step. Its name
 * mapping need not fit the files that the step removes.
 */
record AlterationCheck(VersionResolver versions, LogReader log, PartStore parts) {
  /** Fails with VERSION_UNAVAILABLE if the name mapping of {@code target} misreads such a file. */
  CompletableFuture<Void> checkFiles(TableHeader target, TableState head) {
    long version = target.getVersion();
    if (version != target.getDefinitionVersion()
        || version == target.getIncarnation()
        || version >= head.getVersion()
        || MigrationSources.findSource(target)
            .filter(source -> source.getPhase() == Phase.FOLLOWING)
            .isEmpty()) {
      return completedFuture(null);
    }
    return movesStoredName(target)
        .thenCompose(
            movesName ->
                movesName ? removesFileWithoutIds(version + 1, head) : completedFuture(false))
        .thenAccept(
            misreadsFile -> {
              if (misreadsFile) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "The files of version=%d are not available, because a migration changed the name mapping together with the files; read version %d or %d"
                        .formatted(version, version - 1, version + 1));
              }
            });
  }

  /**
   * Yields false for the oldest retained version, whose files adoption must be able to list. Only
   * the cleanup of an earlier release stops at an alteration.
   */
  private CompletableFuture<Boolean> movesStoredName(TableHeader target) {
    return Futures.recoverFailure(
        versions.runAt(
            target.getVersion() - 1,
            previous ->
                completedFuture(
                    decodeDefinition(target.getDefinition())
                        .takesNameOfFieldIn(decodeDefinition(previous.header().getDefinition())))),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Boolean> removesFileWithoutIds(long version, TableState head) {
    return LogSearch.findVersion(log, head.getSequence(), version)
        .thenCompose(log::readFile)
        .thenApply(
            file -> Iterables.find(file.getEntries(), entry -> entry.getVersion() == version))
        .thenCompose(entry -> FileSets.loadFiles(entry.getData().getRemoved(), parts, part -> true))
        .thenApply(lists -> !Iterables.all(Iterables.concat(lists), DataFile::hasFieldIds));
  }
}
