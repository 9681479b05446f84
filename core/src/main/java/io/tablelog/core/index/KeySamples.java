package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Eight bytes of every 32nd file of a sorted list, taken after the prefix that all files share. A
 * search of this one array replaces most steps of a binary search of the files, each of which
 * misses the processor's caches twice. Immutable.
 */
final class KeySamples {
  private static final int STRIDE = 32;

  private final int fileCount;
  private final byte[] prefix;
  private final long[] samples;

  KeySamples(int fileCount, IntFunction<DataFile> getFile) {
    this.fileCount = fileCount;
    samples = new long[(fileCount + STRIDE - 1) / STRIDE];
    if (fileCount == 0) {
      prefix = new byte[0];
      return;
    }
    byte[] first = getFile.apply(0).toBytes();
    int mismatch = Arrays.mismatch(first, getFile.apply(fileCount - 1).toBytes());
    prefix = mismatch < 0 ? first : Arrays.copyOf(first, mismatch);
    for (int index = 0; index < samples.length; index++) {
      samples[index] = readSample(getFile.apply(index * STRIDE).toBytes());
    }
  }

  long getMemoryByteCount() {
    return prefix.length + (long) Long.BYTES * samples.length;
  }

  /** Returns the index of the first file that is not below {@code key}. */
  int findIndex(byte[] key, SortedFiles files) {
    int order =
        Arrays.compareUnsigned(
            key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
    if (order != 0) {
      return order < 0 ? 0 : fileCount;
    }
    long sample = readSample(key);
    int belowCount = countSamplesBelow(sample, false);
    boolean hasTie = belowCount < samples.length && samples[belowCount] == sample;
    int firstAbove = hasTie ? countSamplesBelow(sample, true) : belowCount;
    return IndexSearch.findFirst(
        belowCount == 0 ? 0 : (belowCount - 1) * STRIDE + 1,
        Math.min(fileCount, firstAbove * STRIDE),
        index -> files.getFile(index).compareToKey(key) >= 0);
  }

  private int countSamplesBelow(long sample, boolean includesEqual) {
    int minOrder = includesEqual ? 1 : 0;
    return IndexSearch.findFirst(
        0, samples.length, index -> Long.compareUnsigned(samples[index], sample) >= minOrder);
  }

  /** Pads with zeros, so a lower sample implies a lower key. */
  private long readSample(byte[] key) {
    long sample = 0;
    for (int index = prefix.length; index < prefix.length + Long.BYTES; index++) {
      sample = (sample << Byte.SIZE) | (index < key.length ? key[index] & 0xFF : 0);
    }
    return sample;
  }
}
