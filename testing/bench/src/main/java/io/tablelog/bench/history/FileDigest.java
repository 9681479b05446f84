package io.tablelog.bench.history;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;

/** The size of a set of files, and the wrapping sum of their path hashes. */
public record FileDigest(long fileCount, long hashSum) {
  public static final FileDigest EMPTY = new FileDigest(0, 0);

  /** Returns the 64-bit identity of the file with the table-relative {@code path}. */
  public static long hashPath(String path) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(path.getBytes(StandardCharsets.UTF_8))
        .asLong();
  }

  /** Returns the digest of {@code files}, whose table-relative paths {@code getPath} gives. */
  public static <T> FileDigest computeDigest(Iterable<T> files, Function<T, String> getPath) {
    long fileCount = 0;
    long hashSum = 0;
    for (T file : files) {
      fileCount++;
      hashSum += hashPath(getPath.apply(file));
    }
    return new FileDigest(fileCount, hashSum);
  }

  public FileDigest addDigest(FileDigest other) {
    return new FileDigest(fileCount + other.fileCount, hashSum + other.hashSum);
  }
}
