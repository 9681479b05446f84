package io.tablelog.core.batch;

import com.google.protobuf.ByteString;
import io.tablelog.core.format.BatchRun;
import io.tablelog.core.format.BatchSegment;
import io.tablelog.core.format.BatchSegmentIndex;
import io.tablelog.core.format.ByteRange;
import io.tablelog.core.part.PartWriter;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;

/** Buffers ascending rows and writes them as one segment. */
final class SegmentBuilder {
  private final RunLimits limits;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final BatchSegmentIndex.Builder index = BatchSegmentIndex.newBuilder();
  private final BlockEncoder writerMaxima = new BlockEncoder();
  private BlockEncoder block = new BlockEncoder();
  private BatchRow blockFirstRow = BatchRow.MINIMUM;
  private BatchRow lastRow = BatchRow.MINIMUM;
  private int writerCount;
  private long recordCount;
  private long digest;

  SegmentBuilder(RunLimits limits) {
    this.limits = limits;
  }

  void addRow(BatchRow row) {
    if (block.getByteCount() >= limits.blockByteCount()) {
      finishBlock();
    }
    if (block.getByteCount() == 0) {
      blockFirstRow = row;
    }
    if (recordCount > 0 && !row.hasSameWriter(lastRow)) {
      finishWriter();
    }
    block.addRow(row);
    lastRow = row;
    recordCount++;
    digest += row.computeHash();
  }

  boolean isFull() {
    return bytes.size() + block.getByteCount() >= limits.segmentByteCount();
  }

  /** Writes the rows, of which there must be at least one, and adds them to {@code run}. */
  CompletableFuture<Void> appendTo(BatchRun.Builder run, PartWriter writer) {
    finishBlock();
    finishWriter();
    BatchSegment.Builder segment =
        BatchSegment.newBuilder().setFirstKey(index.getBlocks(0).getFirstKey());
    if (index.getBlocksCount() == 1) {
      segment.setBlock(index.getBlocks(0).getRange());
    } else {
      if (writerCount <= limits.indexedWriterCount()) {
        index.setWriterMaxima(ByteString.copyFrom(writerMaxima.toBytes()));
      }
      segment.setIndex(appendRange(index.build().toByteArray()));
    }
    return writer
        .writePart(bytes.toByteArray())
        .thenAccept(
            part ->
                run.addSegments(segment.setKey(part.getKey()))
                    .setRecordCount(run.getRecordCount() + recordCount)
                    .setDigest(run.getDigest() + digest));
  }

  private void finishWriter() {
    if (++writerCount <= limits.indexedWriterCount()) {
      writerMaxima.addRow(lastRow);
    }
  }

  private void finishBlock() {
    index.addBlocks(
        BatchSegmentIndex.Block.newBuilder()
            .setFirstKey(blockFirstRow.toSortKey())
            .setRange(appendRange(block.toBytes())));
    block = new BlockEncoder();
  }

  private ByteRange appendRange(byte[] content) {
    ByteRange range =
        ByteRange.newBuilder()
            .setOffset(bytes.size())
            .setLength(content.length)
            .setChecksum(SegmentReader.computeChecksum(content))
            .build();
    bytes.writeBytes(content);
    return range;
  }
}
