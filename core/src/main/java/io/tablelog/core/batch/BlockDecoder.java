package io.tablelog.core.batch;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one block, whose checksum the caller has verified. */
final class BlockDecoder {
  private final CodedInputStream input;
  private BatchRow previous = BatchRow.MINIMUM;

  BlockDecoder(byte[] block) {
    input = CodedInputStream.newInstance(block);
  }

  /** Returns the last row of {@code block} that is not above {@code key}, or the minimum row. */
  static BatchRow findFloor(byte[] block, BatchRow key) {
    BlockDecoder decoder = new BlockDecoder(block);
    BatchRow floor = BatchRow.MINIMUM;
    BatchRow row;
    while ((row = decoder.readRow()) != null && row.compareKey(key) <= 0) {
      floor = row;
    }
    return floor;
  }

  /** Returns the last row of each writer in {@code block}. */
  static List<BatchRow> readWriterMaxima(byte[] block) {
    BlockDecoder decoder = new BlockDecoder(block);
    List<BatchRow> rows = new ArrayList<>();
    for (BatchRow row = decoder.readRow(); row != null; row = decoder.readRow()) {
      if (!rows.isEmpty() && row.hasSameWriter(rows.get(rows.size() - 1))) {
        rows.remove(rows.size() - 1);
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the next row, or null at the end of the block. */
  @Nullable BatchRow readRow() {
    try {
      if (input.isAtEnd()) {
        return null;
      }
      int flags = input.readRawByte();
      byte[] writer = readValue(previous.writer(), (flags & BlockEncoder.WRITER_CHANGED) != 0);
      byte[] sourceId = readValue(previous.sourceId(), (flags & BlockEncoder.SOURCE_CHANGED) != 0);
      long batchNumber = previous.batchNumber() + input.readSInt64();
      long version = previous.version() + input.readSInt64();
      previous = new BatchRow(writer, batchNumber, version, sourceId);
      return previous;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private byte[] readValue(byte[] previousValue, boolean changed) throws IOException {
    if (!changed) {
      return previousValue;
    }
    int prefixLength = input.readUInt32();
    byte[] suffix = input.readByteArray();
    byte[] value = Arrays.copyOf(previousValue, prefixLength + suffix.length);
    System.arraycopy(suffix, 0, value, prefixLength, suffix.length);
    return value;
  }
}
