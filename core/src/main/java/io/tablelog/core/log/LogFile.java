package io.tablelog.core.log;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.index.AddedPositions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A decoded log object. The stored form is the magic number, the format version, the checksum of
 * the body, and the body.
 *
 * @param checksum that of the original body, also if {@code body} is redacted
 * @param byteCount the size of the stored form if no entry were packed
 */
public record LogFile(LogObject body, long checksum, int byteCount) {

  public static final String KEY_PREFIX = "log/";

  /** No release implements this reader feature, so none opens a log whose first object has it. */
  public static final String REPLICA_FEATURE = "unpromoted-replica";

  private static final int MAGIC = 0x544c4f47; // "TLOG"
  private static final int CHECKSUM_OFFSET = 2 * Integer.BYTES;
  private static final int BODY_OFFSET = CHECKSUM_OFFSET + Long.BYTES;

  /** Returns the key of the log object with this {@code sequence}. */
  public static String getKey(long sequence) {
    return KEY_PREFIX + Strings.padStart(Long.toString(sequence), 20, '0');
  }

  /** Returns the sequence of {@code key}, or empty if that is not the key of a log object. */
  public static Optional<Long> parseKey(String key) {
    return Optional.ofNullable(Longs.tryParse(key.substring(key.indexOf('/') + 1)))
        .filter(sequence -> key.equals(getKey(sequence)));
  }

  /** Returns the stored form of {@code decoded}. */
  public static byte[] encodeBody(LogObject decoded) {
    LogObject body = convertChanges(decoded, AddedPositions::packChange);
    byte[] bytes = new byte[computeByteCount(body)];
    try {
      body.writeTo(CodedOutputStream.newInstance(bytes, BODY_OFFSET, body.getSerializedSize()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer.wrap(bytes)
        .putInt(MAGIC)
        .putInt(getFormatVersion(body))
        .putLong(computeChecksum(bytes));
    return bytes;
  }

  private static int computeByteCount(LogObject body) {
    return BODY_OFFSET + body.getSerializedSize();
  }

  /** Pairs {@code body} with the {@code bytes} that {@link #encodeBody} made of it. */
  static LogFile describeBody(LogObject body, byte[] bytes) {
    long checksum =
        body.hasRedaction()
            ? body.getRedaction().getOriginalChecksum()
            : ByteBuffer.wrap(bytes).getLong(CHECKSUM_OFFSET);
    return new LogFile(body, checksum, computeByteCount(body));
  }

  /**
   * Decodes the object stored under {@code sequence}.
   *
   * @throws CorruptLogException if it is damaged, or needs a format or feature that is unknown
   */
  public static LogFile decodeBytes(long sequence, byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < BODY_OFFSET || header.getInt() != MAGIC) {
      throw new CorruptLogException(sequence, "has no valid header");
    }
    int formatVersion = header.getInt();
    int maxFormatVersion = TableFormats.CAPABILITIES.getFormatVersion();
    if (formatVersion < 1 || formatVersion > maxFormatVersion) {
      throw new CorruptLogException(
          sequence,
          "has formatVersion=%d, but this release reads only 1 to %d; upgrade Tablelog"
              .formatted(formatVersion, maxFormatVersion));
    }
    if (header.getLong() != computeChecksum(bytes)) {
      throw new CorruptLogException(sequence, "does not match its checksum");
    }
    LogObject body;
    try {
      body = LogObject.parser().parseFrom(bytes, BODY_OFFSET, bytes.length - BODY_OFFSET);
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptLogException(sequence, "cannot be parsed: " + e.getMessage());
    }
    if (getFormatVersion(body) != formatVersion) {
      throw new CorruptLogException(sequence, "has another format version than its body");
    }
    if (body.getReaderFeaturesList().contains(REPLICA_FEATURE)) {
      throw new ReplicaGuardException(sequence);
    }
    if (!TableFormats.CAPABILITIES.getFeaturesList().containsAll(body.getReaderFeaturesList())) {
      throw new CorruptLogException(
          sequence, "requires features=" + body.getReaderFeaturesList() + "; upgrade Tablelog");
    }
    if (body.getSequence() != sequence) {
      throw new CorruptLogException(sequence, "holds sequence=" + body.getSequence());
    }
    try {
      return describeBody(convertChanges(body, AddedPositions::unpackChange), bytes);
    } catch (IllegalArgumentException e) {
      throw new CorruptLogException(sequence, "cannot be parsed: " + e.getMessage());
    }
  }

  public long getSequence() {
    return body.getSequence();
  }

  /** Returns the records that take a table version, in order. */
  public List<Entry> getEntries() {
    return body.getRecordsList().stream()
        .filter(LogRecord::hasEntry)
        .map(LogRecord::getEntry)
        .toList();
  }

  /** Applies {@code convert} to the entries that replace files, if the table packs those. */
  private static LogObject convertChanges(LogObject body, UnaryOperator<DataChange> convert) {
    if (!body.getReaderFeaturesList().contains(FormatFeature.ADDED_POSITIONS.getStoredName())) {
      return body;
    }
    LogObject.Builder converted = null;
    for (int index = 0; index < body.getRecordsCount(); index++) {
      DataChange change = body.getRecords(index).getEntry().getData();
      if (change.getReplacedFileCount() > 0) {
        converted = converted != null ? converted : body.toBuilder();
        converted.getRecordsBuilder(index).getEntryBuilder().setData(convert.apply(change));
      }
    }
    return converted == null ? body : converted.build();
  }

  private static int getFormatVersion(LogObject body) {
    return Math.max(1, body.getFormatVersion());
  }

  private static long computeChecksum(byte[] bytes) {
    return Hashing.murmur3_128().hashBytes(bytes, BODY_OFFSET, bytes.length - BODY_OFFSET).asLong();
  }
}
