package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a path. A data key with the expected suffix is reduced to its upload and its unique id.
 */
enum PathCodec {
  PARQUET(".parquet"),
  PUFFIN(DeletionVector.PATH_SUFFIX);

  private static final int MAX_PATH_BYTE_COUNT = 4096;
  private static final int VERBATIM = 0;
  private static final int TEXT_ID = 1;
  private static final int HEXADECIMAL_ID = 2;
  // The limits of a key that Upload.parse accepts.
  private static final long UPLOAD_NUMBER_LIMIT = 1_000_000_000_000_000_000L;
  private static final int MAX_PACKED_ID_BYTE_COUNT = 96;
  private static final CharMatcher HEXADECIMAL_DIGIT =
      CharMatcher.inRange('0', '9').or(CharMatcher.inRange('a', 'f'));

  private final String suffix;

  PathCodec(String suffix) {
    this.suffix = suffix;
  }

  void writePath(String path, ByteWriter writer) {
    int byteCount = Utf8.encodedLength(path);
    checkArgument(
        byteCount > 0 && byteCount <= MAX_PATH_BYTE_COUNT,
        "path has %s bytes, expected 1 to %s",
        byteCount,
        MAX_PATH_BYTE_COUNT);
    Optional<Upload> upload = path.endsWith(suffix) ? Upload.parseDataKey(path) : Optional.empty();
    if (upload.isEmpty()) {
      writer.writeByte(VERBATIM);
      writer.writeString(path.getBytes(UTF_8));
      return;
    }
    String uniqueId = path.substring(path.lastIndexOf('/') + 1, path.length() - suffix.length());
    boolean isHexadecimal = uniqueId.length() % 2 == 0 && HEXADECIMAL_DIGIT.matchesAllOf(uniqueId);
    writer.writeByte(isHexadecimal ? HEXADECIMAL_ID : TEXT_ID);
    writer.writeVarint(upload.get().leaseId());
    writer.writeVarint(upload.get().number());
    writer.writeString(
        isHexadecimal ? HexFormat.of().parseHex(uniqueId) : uniqueId.getBytes(UTF_8));
  }

  String readPath(ByteReader reader) {
    int form = reader.readByte();
    Upload upload = form == VERBATIM ? null : readUpload(reader);
    int offset = reader.skipString();
    String text =
        form == HEXADECIMAL_ID
            ? HexFormat.of().formatHex(reader.bytes, offset, reader.position)
            : new String(reader.bytes, offset, reader.position - offset, UTF_8);
    return upload == null ? text : upload.createDataKey(text, suffix);
  }

  /** Returns the upload of a data key in its reduced form, and otherwise null. */
  static @Nullable Upload findUpload(ByteReader reader) {
    return reader.readByte() == VERBATIM ? null : readUpload(reader);
  }

  /** Skips a path that has been checked. */
  static void skipPath(ByteReader reader) {
    if (reader.readByte() != VERBATIM) {
      reader.position = FileOffsets.skipVarints(reader.bytes, reader.position, 2);
    }
    reader.skipString();
  }

  /** Skips a path, and refuses it unless {@link #writePath} produces the same bytes. */
  void checkPath(ByteReader reader) {
    int start = reader.position;
    if (reader.readByte() == HEXADECIMAL_ID && isValidPackedKey(reader)) {
      return;
    }
    reader.position = start;
    String path = readPath(reader);
    ByteWriter expected = new ByteWriter(reader.position - start);
    writePath(path, expected);
    checkArgument(
        Arrays.equals(reader.bytes, start, reader.position, expected.bytes, 0, expected.length),
        "path=%s is not in its canonical encoding",
        path);
  }

  private static boolean isValidPackedKey(ByteReader reader) {
    Upload upload = readUpload(reader);
    int offset = reader.skipString();
    int byteCount = reader.position - offset;
    return Math.min(upload.leaseId(), upload.number()) > 0
        && Math.max(upload.leaseId(), upload.number()) < UPLOAD_NUMBER_LIMIT
        && byteCount > 0
        && byteCount <= MAX_PACKED_ID_BYTE_COUNT;
  }

  private static Upload readUpload(ByteReader reader) {
    return new Upload(reader.readVarint(), reader.readVarint());
  }
}
