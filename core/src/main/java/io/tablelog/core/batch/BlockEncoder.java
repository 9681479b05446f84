package io.tablelog.core.batch;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Encodes ascending rows as one block. batch.proto specifies the encoding. */
final class BlockEncoder {
  static final int WRITER_CHANGED = 1;
  static final int SOURCE_CHANGED = 2;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, 512);
  private BatchRow previous = BatchRow.MINIMUM;

  void addRow(BatchRow row) {
    boolean writerChanged = !row.hasSameWriter(previous);
    boolean sourceChanged = !Arrays.equals(row.sourceId(), previous.sourceId());
    try {
      output.writeRawByte(
          (writerChanged ? WRITER_CHANGED : 0) | (sourceChanged ? SOURCE_CHANGED : 0));
      if (writerChanged) {
        writeSuffix(previous.writer(), row.writer());
      }
      if (sourceChanged) {
        writeSuffix(previous.sourceId(), row.sourceId());
      }
      output.writeSInt64NoTag(row.batchNumber() - previous.batchNumber());
      output.writeSInt64NoTag(row.version() - previous.version());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    previous = row;
  }

  int getByteCount() {
    return output.getTotalBytesWritten();
  }

  byte[] toBytes() {
    try {
      output.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  private void writeSuffix(byte[] previousValue, byte[] value) throws IOException {
    int prefixLength = Arrays.mismatch(previousValue, value);
    output.writeUInt32NoTag(prefixLength);
    output.writeUInt32NoTag(value.length - prefixLength);
    output.writeRawBytes(value, prefixLength, value.length - prefixLength);
  }
}
