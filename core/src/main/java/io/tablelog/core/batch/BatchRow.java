package io.tablelog.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.BatchSortKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A batch record in its stored form. Rows share arrays, which nobody modifies.
 *
 * @param writer the incarnation and the writer id, as in {@link BatchSortKey}
 */
record BatchRow(byte[] writer, long batchNumber, long version, byte[] sourceId) {
  /** Sorts before every record, and is the predecessor of a block's first record. */
  static final BatchRow MINIMUM = new BatchRow(new byte[0], 0, 0, new byte[0]);

  static BatchRow fromRecord(BatchRecord record) {
    byte[] writerId = record.getKey().getWriterId().getBytes(UTF_8);
    byte[] writer =
        ByteBuffer.allocate(Long.BYTES + writerId.length)
            .putLong(record.getKey().getIncarnation())
            .put(writerId)
            .array();
    byte[] sourceId =
        record.getSourceId().isEmpty() ? MINIMUM.sourceId : record.getSourceId().getBytes(UTF_8);
    return new BatchRow(writer, record.getKey().getBatchNumber(), record.getVersion(), sourceId);
  }

  static BatchRow fromSortKey(BatchSortKey key) {
    return new BatchRow(key.getWriter().toByteArray(), key.getBatchNumber(), 0, MINIMUM.sourceId);
  }

  BatchSortKey toSortKey() {
    return BatchSortKey.newBuilder()
        .setWriter(ByteString.copyFrom(writer))
        .setBatchNumber(batchNumber)
        .build();
  }

  /** Returns this row as a record. {@code key} must be its key. */
  BatchRecord toRecord(BatchKey key) {
    return BatchRecord.newBuilder()
        .setKey(key)
        .setVersion(version)
        .setSourceId(new String(sourceId, UTF_8))
        .build();
  }

  /** Returns the greatest key that this row's writer can have. */
  BatchRow getWriterUpperBound() {
    return new BatchRow(writer, Long.MAX_VALUE, 0, MINIMUM.sourceId);
  }

  /** Returns a key between this row's writer and the preceding one. */
  BatchRow getWriterLowerBound() {
    return new BatchRow(writer, -1, 0, MINIMUM.sourceId);
  }

  long getIncarnation() {
    return ByteBuffer.wrap(writer).getLong();
  }

  String getWriterId() {
    return new String(writer, Long.BYTES, writer.length - Long.BYTES, UTF_8);
  }

  boolean hasSameWriter(BatchRow other) {
    return Arrays.equals(writer, other.writer);
  }

  int compareKey(BatchRow other) {
    int order = Arrays.compareUnsigned(writer, other.writer);
    return order != 0 ? order : Long.compare(batchNumber, other.batchNumber);
  }

  long computeHash() {
    long hash = mixHash(hashBytes(writer), batchNumber);
    return mixHash(mixHash(hash, version), hashBytes(sourceId));
  }

  private static long hashBytes(byte[] bytes) {
    return bytes.length == 0 ? 0 : Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  /** Applies the SplitMix64 finalizer to the sum. */
  private static long mixHash(long hash, long value) {
    long mixed = hash + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
