package io.tablelog.storage;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;

/**
 * The key rules that all stores share. A key is at most 1,024 bytes of UTF-8 without control
 * characters, and consists of slash-separated segments that are not empty, "." or "..". The
 * validation methods throw a permanent {@link StorageException}.
 */
public final class ObjectKeys {
  /** The order of listings: by code point, which equals S3's order by UTF-8 bytes. */
  public static final Comparator<String> ORDER = ObjectKeys::compareCodePoints;

  private static final int MAX_KEY_BYTES = 1024;

  private ObjectKeys() {}

  /** Returns {@code key} if it is valid. */
  public static String validateKey(String key) {
    if (key.getBytes(StandardCharsets.UTF_8).length > MAX_KEY_BYTES) {
      throw createKeyException(key, "it exceeds " + MAX_KEY_BYTES + " bytes");
    }
    if (key.codePoints().anyMatch(ObjectKeys::isForbidden)) {
      throw createKeyException(key, "it contains a control character or an unpaired surrogate");
    }
    for (String segment : key.split("/", -1)) {
      if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
        throw createKeyException(key, "it contains the path segment \"" + segment + "\"");
      }
    }
    return key;
  }

  /**
   * Returns whether {@link #validateKey} accepts {@code key}, which a listing may have returned.
   */
  public static boolean isValidKey(String key) {
    try {
      validateKey(key);
      return true;
    } catch (StorageException invalid) {
      return false;
    }
  }

  /** Returns {@code prefix} if it is empty, a valid key, or a valid key followed by a slash. */
  public static String validatePrefix(String prefix) {
    if (!prefix.isEmpty()) {
      validateKey(prefix.endsWith("/") ? prefix.substring(0, prefix.length() - 1) : prefix);
    }
    return prefix;
  }

  /** Validates {@code prefix}, and returns it with a trailing slash unless it is empty. */
  public static String toDirectoryPrefix(String prefix) {
    validatePrefix(prefix);
    return prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/";
  }

  /** Validates the arguments of {@link ObjectStore#getRange}. */
  public static void validateRange(String key, long offset, int length) {
    validateKey(key);
    if (offset < 0 || length < 0 || offset + length < 0) {
      throw new StorageException(
          "Invalid range of %s: offset=%d, length=%d".formatted(key, offset, length), false);
    }
  }

  private static boolean isForbidden(int codePoint) {
    return codePoint < ' ' || Character.getType(codePoint) == Character.SURROGATE;
  }

  private static StorageException createKeyException(String key, String reason) {
    return new StorageException("Invalid object key \"" + key + "\": " + reason, false);
  }

  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
