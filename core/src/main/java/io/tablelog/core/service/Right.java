package io.tablelog.core.service;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;

/** What a caller may do to a table. Each right includes the earlier ones. */
public enum Right {
  NONE,
  /** Plan scans, and read the history and the leases. */
  READ,
  /** Change rows, compact, and hold leases of its own principal. */
  WRITE,
  /** Create, alter, restore, import, drop, and commit cleanup's decisions. */
  ADMIN;

  /** Returns the right that committing {@code request} needs, once it names its caller. */
  public static Right getRequiredRight(CommitRequest request) {
    return request.hasCreation()
            || request.hasAlteration()
            || actsForOthers(request.getRecord().getEntry())
        ? ADMIN
        : getRequiredRight(request.getRecord());
  }

  private static boolean actsForOthers(Entry entry) {
    return entry.getMembersCount() > 0
        && entry.getMembersList().stream()
            .anyMatch(
                member ->
                    member.getMayUseAnyLease()
                        || !member.getPrincipal().equals(entry.getPrincipal()));
  }

  /** Returns the right that committing {@code record} needs. */
  public static Right getRequiredRight(LogRecord record) {
    return switch (record.getKindCase()) {
      case OPEN_LEASE, RENEW_LEASE -> WRITE;
      case CLOSE_LEASE -> record.getCloseLease().hasExpiredRenewalCount() ? ADMIN : WRITE;
      case PUBLISH_EXPORT -> record.getPublishExport().hasRoot() ? WRITE : ADMIN;
      case ENTRY -> {
        DataChange.Kind kind = record.getEntry().getData().getKind();
        yield record.getEntry().hasData()
                && (kind == DataChange.Kind.WRITE || kind == DataChange.Kind.COMPACTION)
            ? WRITE
            : ADMIN;
      }
      default -> ADMIN;
    };
  }
}
