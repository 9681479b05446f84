package io.tablelog.simulator.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable byte string, ordered by unsigned bytes as S3 orders the UTF-8 form of its keys. */
public final class Key implements Comparable<Key> {
  /** Sorts before every other key. */
  public static final Key MIN = new Key(new byte[0]);

  /** Sorts after every UTF-8 string, because UTF-8 never contains the byte 0xFF. */
  public static final Key MAX = new Key(new byte[] {(byte) 0xFF});

  /** The keys of immutable chunks start with this; replicas store their bodies as files. */
  public static final String CHUNK_PREFIX = "c/";

  private final byte[] bytes;

  /** Zero until it is computed. A deletion looks its key up in about ten tables. */
  private int hash;

  /** Takes ownership of {@code bytes}. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
  }

  public static Key encodeText(String text) {
    return new Key(text.getBytes(UTF_8));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean isChunkKey() {
    return bytes.length > 1
        && bytes[0] == CHUNK_PREFIX.charAt(0)
        && bytes[1] == CHUNK_PREFIX.charAt(1);
  }

  /** Returns the smallest key that is greater than this one. */
  public Key getSuccessor() {
    return new Key(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Returns an exclusive upper bound of the UTF-8 keys that start with this one. */
  public Key getPrefixEnd() {
    return new Key(Bytes.concat(bytes, MAX.bytes));
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = Arrays.hashCode(bytes);
    }
    return hash;
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
