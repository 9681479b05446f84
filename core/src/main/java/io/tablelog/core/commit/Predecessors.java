package io.tablelog.core.commit;

import io.tablelog.core.batch.SourceIds;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.Predecessor;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.message.Refusal.Reason;
import org.jspecify.annotations.Nullable;

/** The rule that a batch which names a predecessor commits only directly after that batch. */
final class Predecessors {
  private Predecessors() {}

  /** {@code highest} is the highest batch of the writer of {@code key}, or null if it has none. */
  static @Nullable Refusal checkPredecessor(
      BatchKey key, Predecessor expected, @Nullable BatchRecord highest) {
    if (expected.getIsUpperBound()) {
      return checkUpperBound(key, expected.getBatchNumber(), highest);
    }
    long highestNumber = highest == null ? -1 : highest.getKey().getBatchNumber();
    String highestSourceId = highest == null ? "" : highest.getSourceId();
    if (highestNumber == expected.getBatchNumber()
        && highestSourceId.equals(expected.getSourceId())) {
      return null;
    }
    if (highestNumber == expected.getBatchNumber() && highestSourceId.equals(SourceIds.ADOPTED)) {
      return null;
    }
    return Refusals.createRefusal(
            highestNumber < expected.getBatchNumber()
                ? Reason.PREDECESSOR_MISSING
                : Reason.PREDECESSOR_MISMATCH,
            "Batch %d of writerId=%s expects %s as its predecessor, but would follow %s; nothing was committed",
            key.getBatchNumber(),
            key.getWriterId(),
            describeBatch(expected.getBatchNumber(), expected.getSourceId()),
            describeBatch(highestNumber, highestSourceId))
        .toBuilder()
        .setVersion(highest == null ? 0 : highest.getVersion())
        .build();
  }

  /**
   * Refuses a request whose predecessor committed after {@code readVersion}. Another copy of it may
   * have been refused because that batch was still missing.
   */
  static @Nullable Refusal checkReadVersion(long predecessorVersion, long readVersion) {
    return predecessorVersion <= readVersion
        ? null
        : Refusals.createRefusal(
                Reason.PREDECESSOR_UNREAD,
                "Version %d committed a predecessor after readVersion=%d",
                predecessorVersion,
                readVersion)
            .toBuilder()
            .setVersion(predecessorVersion)
            .build();
  }

  private static @Nullable Refusal checkUpperBound(
      BatchKey key, long maxNumber, @Nullable BatchRecord highest) {
    if (highest == null || highest.getKey().getBatchNumber() <= maxNumber) {
      return null;
    }
    return Refusals.createRefusal(
            Reason.PREDECESSOR_MISMATCH,
            "Batch %d of writerId=%s could overwrite the changes of the committed batch %d; nothing was committed. Use a higher batch number or another writer id",
            key.getBatchNumber(),
            key.getWriterId(),
            highest.getKey().getBatchNumber())
        .toBuilder()
        .setVersion(highest.getVersion())
        .build();
  }

  private static String describeBatch(long batchNumber, String sourceId) {
    return batchNumber < 0
        ? "no batch"
        : "batch %s with sourceId=\"%s\"".formatted(batchNumber, sourceId);
  }
}
