package io.tablelog.client;

import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.FormerIdentity;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableIds;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The id of a table, and those that it had before each undrop and promotion. It decides whether a
 * stream may continue from state that it stored under one of them. Thread-safe.
 */
public final class TableIdentity {
  private static final int LOOKUP_CONCURRENCY = 64;

  private final TableSession session;
  private final String firstAttemptId;
  private final String promotionId;
  private final List<FormerIdentity> formerIdentities;

  private TableIdentity(TableSession session, String firstAttemptId, ReadResponse head) {
    this.session = session;
    this.firstAttemptId = firstAttemptId;
    this.promotionId = head.getPromotionId();
    this.formerIdentities =
        head.getFormerIdentitiesList().stream()
            .filter(
                former ->
                    former.getIncarnation() < session.getIncarnation()
                        || (former.getIncarnation() == session.getIncarnation()
                            && !former.getWasDropped()))
            .toList();
  }

  static CompletableFuture<TableIdentity> readIdentity(TableSession session) {
    LogReader log =
        new LogReader(session.getName(), session.getParts().getObjectStore(), new LogCache(0));
    ReadRequest request =
        TableSession.selectAtLeast(session.getIncarnation())
            .setTable(session.getDirectory())
            .setIncludesIdentities(true)
            .build();
    return Failures.callTranslated(
        () ->
            session
                .getStorageCalls()
                .callForRead(() -> log.readFile(1))
                .thenCombine(
                    session.getService().readSnapshot(request),
                    (first, head) ->
                        new TableIdentity(session, first.body().getAttemptId(), head)));
  }

  /** Returns the same as {@link Table#getId}. */
  public String getId() {
    return formatId(promotionId, session.getIncarnation());
  }

  /** Returns the id with which the table was created, which no undrop or promotion changes. */
  public String getOriginalId() {
    return formerIdentities.isEmpty() ? getId() : formatId(formerIdentities.get(0));
  }

  /** Returns the id of {@code incarnation} before any promotion, for state that has no id. */
  public String getInitialId(long incarnation) {
    return formatId("", incarnation);
  }

  /** Returns whether the table was a replica, which may lack the last commits of its source. */
  public boolean isPromoted() {
    return !promotionId.isEmpty();
  }

  /**
   * Returns the last version that the newest promotion took over from its source, if there was one.
   */
  public OptionalLong findPromotedVersion() {
    return formerIdentities.stream()
        .filter(former -> !former.getWasDropped())
        .mapToLong(FormerIdentity::getLastVersion)
        .max();
  }

  /** Returns whether {@code tableId} is the current id or a former one. */
  public boolean hasId(String tableId) {
    return tableId.equals(getId()) || findFormer(tableId).isPresent();
  }

  /**
   * Returns whether {@code tableId} ended with a drop. Unlike after a promotion, the table then has
   * every commit of that id.
   */
  public boolean wasDroppedAs(String tableId) {
    return findFormer(tableId).filter(FormerIdentity::getWasDropped).isPresent();
  }

  /**
   * Checks that a sink may continue from state that it stored under {@code tableId}. Does no I/O if
   * that is the current id.
   *
   * @param previousBatch the last batch that the state regards as committed
   * @param pendingFiles the files of the state that are not committed. The leases of a former id
   *     are closed, so the sink must copy them to new files.
   * @throws ResumeRefusedException if the id is another table's, or the batch or a file is missing
   */
  public void checkSinkState(
      String tableId, Optional<BatchId> previousBatch, Collection<DataFile> pendingFiles) {
    if (tableId.equals(getId())) {
      return;
    }
    FormerIdentity former = requireFormer(tableId);
    if (previousBatch.isPresent()
        && Blocking.awaitResult(new BatchHistory(session).findBatch(previousBatch.get()))
            .isEmpty()) {
      throw new ResumeRefusedException(
          "The stream's state continues after batchNumber=%d of writerId=%s, which table %s lacks: it has the commits of its former identity only up to version %d. Resume from an earlier state, or write the missing input again"
              .formatted(
                  previousBatch.get().batchNumber(),
                  previousBatch.get().writerId(),
                  session.getName(),
                  former.getLastVersion()));
    }
    List<String> paths =
        pendingFiles.stream().flatMap(file -> file.listObjectPaths().stream()).toList();
    int missingIndex =
        Blocking.awaitResult(
                Failures.callTranslated(
                    () ->
                        session
                            .getStorageCalls()
                            .callForRead(
                                () ->
                                    Futures.mapConcurrently(
                                        paths,
                                        LOOKUP_CONCURRENCY,
                                        session.getParts().getObjectStore()::headObject))))
            .indexOf(Optional.empty());
    if (missingIndex >= 0) {
      throw new ResumeRefusedException(
          "The stream's state has the uncommitted file %s, which table %s lacks since its undrop or promotion. Resume from an earlier state, or write the missing input again"
              .formatted(paths.get(missingIndex), session.getName()));
    }
  }

  /**
   * Returns whether {@code version} of the table is no later than the end of {@code tableId}.
   *
   * @throws ResumeRefusedException if the id is another table's
   */
  public boolean hasVersionOf(String tableId, long version) {
    return tableId.equals(getId()) || version <= requireFormer(tableId).getLastVersion();
  }

  /** Throws unless the table continues {@code version} of {@code tableId}. */
  void checkReaderState(String tableId, long version) {
    if (!hasVersionOf(tableId, version)) {
      throw new ResumeRefusedException(
          "The stream has read version %d, but table %s has the commits of its former identity only up to version %d. Resume from an earlier state, or discard the stream's output and start it again"
              .formatted(version, session.getName(), requireFormer(tableId).getLastVersion()));
    }
  }

  List<FormerIdentity> listDroppedIdentities() {
    return formerIdentities.stream().filter(FormerIdentity::getWasDropped).toList();
  }

  private FormerIdentity requireFormer(String tableId) {
    return findFormer(tableId)
        .orElseThrow(
            () ->
                new ResumeRefusedException(
                    "The stream's state belongs to another table than %s, or to a dropped table of that name. Resume with the original table, or start without that state"
                        .formatted(session.getName())));
  }

  private Optional<FormerIdentity> findFormer(String tableId) {
    return formerIdentities.stream().filter(former -> formatId(former).equals(tableId)).findFirst();
  }

  private String formatId(FormerIdentity former) {
    return formatId(former.getPromotionId(), former.getIncarnation());
  }

  private String formatId(String promotion, long incarnation) {
    return TableIds.formatId(firstAttemptId, promotion, incarnation);
  }
}
