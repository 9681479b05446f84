package io.tablelog.migration.iceberg;

import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Avro's Snappy codec in Java. Avro's own codec needs a native library. */
final class SnappyCodec extends Codec {
  /** Registers this codec unless Avro has its own. */
  static void registerCodec() {
    if (CodecFactory.snappyCodec() != null) {
      return;
    }
    CodecFactory.addCodec(
        DataFileConstants.SNAPPY_CODEC,
        new CodecFactory() {
          @Override
          protected Codec createInstance() {
            return new SnappyCodec();
          }
        });
  }

  @Override
  public String getName() {
    return DataFileConstants.SNAPPY_CODEC;
  }

  /** The registry is the process's, so other users of Avro may write with this codec. */
  @Override
  public ByteBuffer compress(ByteBuffer content) {
    SnappyCompressor compressor = new SnappyCompressor();
    ByteBuffer block =
        ByteBuffer.allocate(compressor.maxCompressedLength(content.remaining()) + Integer.BYTES);
    compressor.compress(content.duplicate(), block);
    return block.putInt(computeChecksum(content)).flip();
  }

  /** A block ends with the checksum of its content. */
  @Override
  public ByteBuffer decompress(ByteBuffer block) throws IOException {
    byte[] bytes = ByteBuffers.toByteArray(block);
    int length = bytes.length - Integer.BYTES;
    byte[] content = new byte[SnappyDecompressor.getUncompressedLength(bytes, 0)];
    new SnappyDecompressor().decompress(bytes, 0, length, content, 0, content.length);
    if (computeChecksum(ByteBuffer.wrap(content)) != ByteBuffer.wrap(bytes).getInt(length)) {
      throw new IOException("A Snappy block has a wrong checksum");
    }
    return ByteBuffer.wrap(content);
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32 checksum = new CRC32();
    checksum.update(content.duplicate());
    return (int) checksum.getValue();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SnappyCodec;
  }

  @Override
  public int hashCode() {
    return getName().hashCode();
  }
}
