package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import java.util.concurrent.CompletableFuture;

/** Upgrades a table to the current format, with one control record. */
final class FormatUpgrade {
  private FormatUpgrade() {}

  /** Yields false if the table already had the current format. */
  static CompletableFuture<Boolean> upgradeTable(TableSession session) {
    return session
        .sendRead(ReadRequest.newBuilder())
        .thenCompose(
            head -> {
              if (!head.hasFormat()) {
                throw new TablelogException(
                    "A server of table %s implements only format version 1; upgrade all servers first"
                        .formatted(session.getName()),
                    null);
              }
              return head.getFormat().getVersion() >= TableFormats.CURRENT.getVersion()
                  ? completedFuture(false)
                  : commitUpgrade(session).thenApply(unused -> true);
            });
  }

  /** The only refusal is for a table that another request, or a copy of this one, has upgraded. */
  private static CompletableFuture<CommitResponse> commitUpgrade(TableSession session) {
    CommitRequest request =
        CommitRequest.newBuilder()
            .setTable(session.getName())
            .setRecord(LogRecord.newBuilder().setUpgradeFormat(TableFormats.CURRENT))
            .build();
    return Failures.callTranslated(() -> session.getService().submitCommit(request));
  }
}
