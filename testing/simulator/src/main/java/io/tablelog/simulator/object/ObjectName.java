package io.tablelog.simulator.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.simulator.replica.Key;

/** A bucket and a key, or a key prefix, within S3's limits. */
public record ObjectName(String bucket, String key) {
  private static final int MAX_KEY_BYTES = 1024;

  public ObjectName {
    if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.createException(
          "The key is longer than %d bytes".formatted(MAX_KEY_BYTES));
    }
  }

  /** Returns what precedes the key in the register keys of a bucket's objects. */
  static String getNamespace(String bucket) {
    return "o/" + bucket + "/";
  }

  Key getRegisterKey() {
    return Key.encodeText(getNamespace(bucket) + key);
  }

  @Override
  public String toString() {
    return bucket + "/" + key;
  }
}
