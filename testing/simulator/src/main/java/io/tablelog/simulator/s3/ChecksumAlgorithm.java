package io.tablelog.simulator.s3;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.Checksum;

/** The algorithms of the {@code x-amz-checksum-*} headers. */
enum ChecksumAlgorithm {
  CRC32,
  CRC32C,
  CRC64NVME,
  SHA1,
  SHA256;

  static final String HEADER_PREFIX = "x-amz-checksum-";

  private final String headerName = HEADER_PREFIX + name().toLowerCase(Locale.ROOT);

  /** A checksum in progress; {@code result} returns it in big-endian byte order. */
  record Calculation(Consumer<byte[]> input, Supplier<byte[]> result) {}

  String getHeaderName() {
    return headerName;
  }

  @SuppressWarnings("deprecation") // SHA-1 is one of S3's integrity checks.
  Calculation startCalculation() {
    return switch (this) {
      case CRC32 -> startCrc32(new java.util.zip.CRC32());
      case CRC32C -> startCrc32(new java.util.zip.CRC32C());
      case CRC64NVME -> {
        Crc64Nvme crc = new Crc64Nvme();
        yield new Calculation(crc::addBytes, () -> Longs.toByteArray(~crc.state));
      }
      case SHA1 -> startHash(Hashing.sha1());
      case SHA256 -> startHash(Hashing.sha256());
    };
  }

  private static Calculation startCrc32(Checksum crc) {
    return new Calculation(crc::update, () -> Ints.toByteArray((int) crc.getValue()));
  }

  private static Calculation startHash(HashFunction function) {
    Hasher hasher = function.newHasher();
    return new Calculation(hasher::putBytes, () -> hasher.hash().asBytes());
  }

  /** The AWS CLI's default checksum, which the JDK lacks. */
  private static final class Crc64Nvme {
    private static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
    private static final long[] TABLE =
        IntStream.range(0, 256).mapToLong(Crc64Nvme::computeTableEntry).toArray();

    private long state = -1;

    private static long computeTableEntry(int index) {
      long remainder = index;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        remainder = (remainder >>> 1) ^ ((remainder & 1) == 0 ? 0 : REFLECTED_POLYNOMIAL);
      }
      return remainder;
    }

    void addBytes(byte[] bytes) {
      for (byte value : bytes) {
        state = TABLE[(int) (state ^ value) & 0xFF] ^ (state >>> Byte.SIZE);
      }
    }
  }
}
