package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.Predecessor;
import io.tablelog.core.log.RowCountsCodec;
import io.tablelog.core.schema.Utf8Text;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch of {@linkplain AsyncTransaction#commitGroup a group}. Immutable. Internal to Tablelog's
 * modules.
 */
public final class GroupedBatch {
  /** The limit for the sum of {@link #getByteCount} over a group. */
  public static final int MAX_GROUP_BYTE_COUNT = 1 << 20;

  private final GroupMember proto;

  private GroupedBatch(GroupMember.Builder proto) {
    this.proto = proto.build();
  }

  /** Returns a member that has the caller's principal, no lease and no predecessor. */
  public static GroupedBatch of(BatchId batch, String operation) {
    Utf8Text.checkEncodable("operation", operation);
    return new GroupedBatch(
        GroupMember.newBuilder()
            .setWriterId(batch.writerId())
            .setBatchNumber(batch.batchNumber())
            .setSourceId(batch.sourceId())
            .setOperation(operation));
  }

  @Internal
  public static GroupedBatch fromProto(GroupMember member) {
    var unused = BatchId.fromMember(member);
    return new GroupedBatch(member.toBuilder().clearAppendedRowCount().clearRowCounts());
  }

  /** Commits only after {@code predecessor}, which may be an earlier member of the group. */
  public GroupedBatch withPredecessor(PreviousBatch predecessor) {
    return new GroupedBatch(proto.toBuilder().setPredecessor(predecessor.toProto()));
  }

  /**
   * Commits only if the writer has no higher batch. That is implied by a predecessor, and generated
   * batch ids have no order.
   */
  public GroupedBatch withIncreasingNumber() {
    if (proto.hasPredecessor() || getBatch().isGenerated()) {
      return this;
    }
    return new GroupedBatch(
        proto.toBuilder()
            .setPredecessor(
                Predecessor.newBuilder()
                    .setBatchNumber(proto.getBatchNumber() - 1)
                    .setIsUpperBound(true)));
  }

  /**
   * Commits only while the lease is open, and consumes its uploads that hold the batch's input.
   * Cleanup deletes their objects under {@code data/} once the lease has closed or the version has
   * expired.
   */
  public GroupedBatch withLease(long leaseId, List<Long> inputUploadNumbers) {
    return new GroupedBatch(
        proto.toBuilder()
            .setLeaseId(leaseId)
            .clearUploadNumbers()
            .addAllUploadNumbers(inputUploadNumbers));
  }

  /**
   * Attributes the batch to a writer whose write right the caller has checked. A caller without the
   * admin right may name only itself.
   *
   * @param isAdmin whether that writer may use the leases of other principals
   */
  public GroupedBatch withPrincipal(String principal, boolean isAdmin) {
    return new GroupedBatch(proto.toBuilder().setPrincipal(principal).setMayUseAnyLease(isAdmin));
  }

  /**
   * Identifies one call of the batch's writer by a random, nonzero number. A batch that a copy of
   * the same call committed is not flagged as {@linkplain Committed#duplicate a duplicate}.
   */
  public GroupedBatch withRequestId(long requestId) {
    return new GroupedBatch(proto.toBuilder().setRequestId(requestId));
  }

  /** Records the rows of a combined append, which the history shows. */
  public GroupedBatch withAppendedRowCount(long rowCount) {
    return new GroupedBatch(proto.toBuilder().setAppendedRowCount(rowCount));
  }

  /** Records the rows that a change batch changes, which the history shows. */
  public GroupedBatch withRowCounts(RowCounts counts) {
    return new GroupedBatch(proto.toBuilder().setRowCounts(RowCountsCodec.encodeCounts(counts)));
  }

  public BatchId getBatch() {
    return BatchId.fromMember(proto);
  }

  /** Returns the lease of {@link #withLease}, or 0. */
  public long getLeaseId() {
    return proto.getLeaseId();
  }

  public int getByteCount() {
    return proto.getSerializedSize();
  }

  @Internal
  public GroupMember toProto() {
    return proto;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupedBatch member && proto.equals(member.proto);
  }

  @Override
  public int hashCode() {
    return getBatch().hashCode();
  }

  @Override
  public String toString() {
    return getBatch().toString();
  }
}
