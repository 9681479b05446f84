package io.tablelog.core.batch;

import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.message.Refusal;
import java.util.Optional;

/** The rule that a retry of a batch has the source id of the original, if both have one. */
public final class SourceIds {
  /**
   * That of a batch which an adopted Delta or Iceberg table had committed. It matches any other.
   */
  public static final String ADOPTED = "tablelog:adopted";

  private SourceIds() {}

  /** Returns the refusal of a request that repeats {@code original} with another source id. */
  public static Optional<Refusal> findMismatch(BatchRecord original, String sourceId) {
    if (original.getSourceId().equals(ADOPTED)) {
      return Optional.empty();
    }
    if (sourceId.isEmpty()
        || original.getSourceId().isEmpty()
        || sourceId.equals(original.getSourceId())) {
      return Optional.empty();
    }
    // A creation is acknowledged with its data entry, which follows the create entry.
    long version = original.getVersion() + (original.getKey().getIncarnation() == 0 ? 1 : 0);
    String message =
        "Batch %s of writerId=%s was committed as version %s with sourceId=%s, not sourceId=%s; nothing was committed"
            .formatted(
                original.getKey().getBatchNumber(),
                original.getKey().getWriterId(),
                version,
                original.getSourceId(),
                sourceId);
    return Optional.of(
        Refusal.newBuilder()
            .setReason(Refusal.Reason.SOURCE_MISMATCH)
            .setMessage(message)
            .setVersion(version)
            .build());
  }
}
