package io.tablelog.enginebench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The type of the column {@code user_id}, whose values derive from numeric user ids. */
public enum KeyType {
  BIGINT,
  /** The MD5 digest of the decimal user id, as a string of 36 characters. */
  UUID;

  /** Returns the column's value, which is a {@code Long} or a {@code String}. */
  public Object createKey(long userId) {
    return this == BIGINT ? (Object) userId : formatUuid(userId);
  }

  /** Returns {@link #createKey} as an SQL literal. */
  public String formatLiteral(long userId) {
    return this == BIGINT ? Long.toString(userId) : "'" + formatUuid(userId) + "'";
  }

  String getSqlType() {
    return this == BIGINT ? "BIGINT" : "STRING";
  }

  /** Returns the SQL expression that computes {@link #createKey} from {@code column}. */
  String formatExpression(String column) {
    return this == BIGINT
        ? column
        : "regexp_replace(md5(CAST(%s AS STRING)), '^(.{8})(.{4})(.{4})(.{4})', '$1-$2-$3-$4-')"
            .formatted(column);
  }

  private static String formatUuid(long userId) {
    try {
      ByteBuffer digest =
          ByteBuffer.wrap(
              MessageDigest.getInstance("MD5").digest(Long.toString(userId).getBytes(US_ASCII)));
      return new java.util.UUID(digest.getLong(), digest.getLong()).toString();
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
