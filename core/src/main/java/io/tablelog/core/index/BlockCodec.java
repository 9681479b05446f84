package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.UnsafeByteOperations;
import io.tablelog.core.format.FileBlock;
import java.util.ArrayList;
import java.util.List;

/** Converts byte arrays to and from compressed blocks. */
final class BlockCodec {
  private static final int COMPRESSION_LEVEL = 1;

  private BlockCodec() {}

  static List<FileBlock> compressBlocks(Iterable<byte[]> arrays) {
    List<FileBlock> blocks = new ArrayList<>();
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
      for (byte[] bytes : arrays) {
        byte[] frame = new byte[(int) Zstd.compressBound(bytes.length)];
        int frameLength = compressor.compress(frame, bytes);
        blocks.add(
            FileBlock.newBuilder()
                .setByteCount(bytes.length)
                .setZstdFrame(UnsafeByteOperations.unsafeWrap(frame, 0, frameLength))
                .build());
      }
    }
    return blocks;
  }

  /**
   * Returns the content of each of {@code blocks}.
   *
   * @throws IllegalArgumentException if one is malformed, or if together they exceed {@code
   *     maxByteCount}
   */
  static List<byte[]> decompressBlocks(List<FileBlock> blocks, int maxByteCount) {
    long byteCount =
        blocks.stream().mapToLong(block -> Integer.toUnsignedLong(block.getByteCount())).sum();
    checkArgument(
        byteCount <= maxByteCount,
        "Part has %s uncompressed bytes, expected 1 to %s",
        byteCount,
        maxByteCount);
    List<byte[]> arrays = new ArrayList<>();
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (FileBlock block : blocks) {
        byte[] bytes = new byte[block.getByteCount()];
        int length = decompressor.decompress(bytes, block.getZstdFrame().toByteArray());
        checkArgument(
            length > 0 && length == bytes.length,
            "Block has %s bytes, and declares %s",
            length,
            bytes.length);
        arrays.add(bytes);
      }
    } catch (ZstdException failure) {
      throw new IllegalArgumentException("Part body is malformed", failure);
    }
    return arrays;
  }
}
