package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.internal.Internal;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.schema.Utf8Text;
import java.io.Serializable;

/**
 * The identity of a commit. A table holds at most one commit for each writer id and batch number,
 * forever. Batch numbers may have gaps and arrive in any order. A batch belongs to one {@linkplain
 * TableWrite#setOperation operation}.
 *
 * @param writerId 1 to 256 characters
 * @param batchNumber zero or greater
 * @param sourceId what the batch was computed from, such as an offset range, in at most 1,024
 *     characters; empty for none. The same batch with another source id is an error, not a retry.
 */
public record BatchId(String writerId, long batchNumber, String sourceId) implements Serializable {
  @Internal public static final String GENERATED_PREFIX = "tablelog:";
  @Internal public static final int MAX_WRITER_ID_LENGTH = 256;
  private static final int MAX_SOURCE_ID_LENGTH = 1024;

  public BatchId {
    checkArgument(!writerId.isEmpty(), "writerId must not be empty");
    checkText("writerId", writerId, MAX_WRITER_ID_LENGTH);
    checkSourceId(sourceId);
    checkArgument(batchNumber >= 0, "batchNumber=%s must not be negative", batchNumber);
  }

  /**
   * Returns a batch id without a source id. Writer ids that start with "tablelog:" are reserved.
   */
  public static BatchId of(String writerId, long batchNumber) {
    checkArgument(
        !isGenerated(writerId),
        "writerId=%s starts with the reserved prefix %s",
        writerId,
        GENERATED_PREFIX);
    return new BatchId(writerId, batchNumber, "");
  }

  /** Returns this batch id with {@code sourceId}. */
  public BatchId withSourceId(String sourceId) {
    return new BatchId(writerId, batchNumber, sourceId);
  }

  /** Returns whether the library generated this id, for a commit whose caller gave none. */
  public boolean isGenerated() {
    return isGenerated(writerId);
  }

  @Internal
  public static boolean isGenerated(String writerId) {
    return writerId.startsWith(GENERATED_PREFIX);
  }

  @Internal
  public static BatchId generateBatchId(String uniqueName, long batchNumber) {
    return new BatchId(GENERATED_PREFIX + uniqueName, batchNumber, "");
  }

  @Internal
  public static BatchId fromEntry(Entry entry) {
    return new BatchId(
        entry.getBatch().getWriterId(), entry.getBatch().getBatchNumber(), entry.getSourceId());
  }

  @Internal
  public static BatchId fromMember(GroupMember member) {
    return new BatchId(member.getWriterId(), member.getBatchNumber(), member.getSourceId());
  }

  static void checkSourceId(String sourceId) {
    checkText("sourceId", sourceId, MAX_SOURCE_ID_LENGTH);
  }

  @Internal
  public BatchKey toKey(long incarnation) {
    return BatchKey.newBuilder()
        .setIncarnation(incarnation)
        .setWriterId(writerId)
        .setBatchNumber(batchNumber)
        .build();
  }

  private static void checkText(String name, String text, int maxLength) {
    checkArgument(
        text.length() <= maxLength,
        "%s has %s characters; the limit is %s",
        name,
        text.length(),
        maxLength);
    Utf8Text.checkEncodable(name, text);
  }
}
