package io.tablelog.simulator.s3;

import com.google.common.primitives.Longs;
import io.tablelog.simulator.object.S3Error;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bytes {@code [start, end)} of an object. */
record ByteRange(long start, long end) {
  private static final Pattern PATTERN = Pattern.compile("bytes=([0-9]*)-([0-9]*)");

  /**
   * Parses a {@code Range} header. As in S3, one that is malformed or has several ranges is
   * ignored.
   */
  static Optional<ByteRange> parseHeader(String header, long size) {
    Matcher matcher = PATTERN.matcher(header);
    if (!matcher.matches() || header.equals("bytes=-")) {
      return Optional.empty();
    }
    long first = parseOffset(matcher.group(1));
    long last = parseOffset(matcher.group(2));
    boolean isSuffix = matcher.group(1).isEmpty();
    if (!isSuffix && first > last) {
      return Optional.empty();
    }
    ByteRange range =
        isSuffix
            ? new ByteRange(Math.max(0, size - last), size)
            : new ByteRange(first, Math.min(last, size - 1) + 1);
    if (range.start >= size) {
      throw S3Error.INVALID_RANGE.createException(
          "Range %s is outside an object of %d bytes".formatted(header, size));
    }
    return Optional.of(range);
  }

  private static long parseOffset(String digits) {
    return Objects.requireNonNullElse(Longs.tryParse(digits), Long.MAX_VALUE);
  }

  long getLength() {
    return end - start;
  }
}
