package io.tablelog.client.internal.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.session.PlanPage;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Upgrades a table to the current format with one control record, and then gives row ids to its
 * files, with one entry for each page of them. A rerun finishes an interrupted upgrade.
 */
public final class FormatUpgrade {
  private final AsyncCatalog catalog;
  private final AsyncTable table;
  private final TableSession session;

  /** All files before this sort key have row ids, and no entry adds one without. */
  private ByteString resumeToken = ByteString.EMPTY;

  private boolean hasNumberedFiles;

  public FormatUpgrade(AsyncCatalog catalog, AsyncTable table, TableSession session) {
    this.catalog = catalog;
    this.table = table;
    this.session = session;
  }

  /** Yields false if there was nothing to do. */
  public CompletableFuture<Boolean> upgradeTable() {
    return session
        .sendRead(ReadRequest.newBuilder())
        .thenCompose(
            head -> raiseFormatVersion(catalog, session.getService(), session.getDirectory(), head))
        .thenCompose(
            raised ->
                Futures.repeatStep(this::numberNextPage)
                    .thenApply(unused -> raised || hasNumberedFiles));
  }

  /** Yields whether to continue. Each conflict means one file less to number, so retries end. */
  private CompletableFuture<Boolean> numberNextPage() {
    return Futures.recoverFailure(
        table
            .getSnapshot(Duration.ZERO)
            .thenCompose(
                head ->
                    session
                        .readPage(
                            TableSession.selectFiles(
                                    head.getVersion(),
                                    BoundPredicate.ALWAYS_TRUE,
                                    StatisticsSelection.ALL)
                                .setResumeToken(resumeToken),
                            RequestContext.NONE)
                        .thenCompose(page -> numberPage(head, page))),
        CommitConflictException.class,
        conflict -> completedFuture(true));
  }

  private CompletableFuture<Boolean> numberPage(Snapshot head, PlanPage page) {
    List<DataFile> files = page.getFiles().stream().filter(file -> !file.hasLineage()).toList();
    CompletableFuture<Void> numbered =
        files.isEmpty()
            ? completedFuture(null)
            : table
                .beginTransaction(head)
                .thenCompose(transaction -> commitNumbering(transaction, files));
    return numbered.thenApply(
        unused -> {
          resumeToken = page.response().getResumeToken();
          return !resumeToken.isEmpty();
        });
  }

  private CompletableFuture<Void> commitNumbering(
      AsyncTransaction transaction, List<DataFile> files) {
    transaction.setOperation("upgrade");
    transaction.recordCompactionScan(BoundPredicate.ALWAYS_TRUE);
    transaction.removeFiles(files);
    transaction.addFiles(files);
    return transaction
        .commitWithoutBatchId()
        .thenRun(() -> hasNumberedFiles = true)
        .whenComplete(
            (result, failure) -> {
              var unused = transaction.close();
            });
  }

  /** Yields false if {@code head} already has the current format. */
  public static CompletableFuture<Boolean> raiseFormatVersion(
      AsyncCatalog catalog, TableService service, String name, ReadResponse head) {
    if (TableFormats.includesFormat(head.getFormat(), TableFormats.CURRENT)) {
      return completedFuture(false);
    }
    CommitRequest request =
        CommitRequest.newBuilder()
            .setTable(name)
            .setRecord(LogRecord.newBuilder().setUpgradeFormat(TableFormats.CURRENT))
            .build();
    // The only refusal is for a table that another request, or a copy of this one, has upgraded.
    return Failures.callTranslated(
            () -> checkMembers(catalog, name).thenCompose(unused -> service.submitCommit(request)))
        .thenApply(unused -> true);
  }

  /** Fails unless every server answers and implements the format, since any may have to commit. */
  private static CompletableFuture<Void> checkMembers(AsyncCatalog catalog, String name) {
    ReadRequest request = ReadRequest.newBuilder().setTable(name).build();
    return CompletableFuture.allOf(
        catalog.createMemberServices().entrySet().stream()
            .map(
                member ->
                    member
                        .getValue()
                        .readSnapshot(request)
                        .thenAccept(head -> checkMember(member.getKey(), head)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void checkMember(String address, ReadResponse head) {
    if (!head.hasFormat() || !TableFormats.canWrite(head.getCapabilities(), TableFormats.CURRENT)) {
      throw new TablelogException(
          "Server %s implements only %s; upgrade all servers first"
              .formatted(
                  address, head.hasFormat() ? "an earlier release's features" : "format version 1"),
          null);
    }
  }
}
