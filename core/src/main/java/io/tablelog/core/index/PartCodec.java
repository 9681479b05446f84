package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.FileSummary;
import io.tablelog.core.format.FileBlock;
import io.tablelog.core.format.FilePartBody;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Converts file parts to and from stored objects. */
final class PartCodec {
  /** The limit on a part's size, both stored and uncompressed. */
  static final int MAX_BYTE_COUNT = 8 << 20;

  static final PartStore.Variant<FilePart> FILES = new PartStore.Variant<>("files", FilePart.class);

  private static final int COMPRESSION_LEVEL = 1;
  private static final int WRITE_CONCURRENCY = 16;

  private PartCodec() {}

  /**
   * Starts to load the native library, which takes tens of milliseconds that a download can hide.
   */
  static void prepareCodec(PartStore store) {
    store.getScheduler().getBackgroundExecutor().execute(Native::load);
  }

  /** Returns the files of a part, after the edit in {@code reference}. */
  static CompletableFuture<FilePart> loadPart(
      PartReference reference, PartStore store, LoadPriority priority) {
    if (!reference.hasEdit()) {
      return store.loadPart(reference, FILES, priority, PartCodec::decodePart);
    }
    return store.deriveValue(
        reference,
        FILES,
        () ->
            loadPart(reference.toBuilder().clearEdit().build(), store, priority)
                .thenCompose(
                    stored ->
                        Work.computeUrgently(
                            store, true, () -> PartEdits.applyEdit(stored, reference.getEdit()))));
  }

  /** Encodes {@code parts} on the background executor, then stores and caches them. */
  static CompletableFuture<List<PartReference>> writeParts(
      List<FilePart> parts, int tier, PartWriter writer) {
    return writeParts(
        parts, tier, writer, writer.getStore().getScheduler().getBackgroundExecutor());
  }

  /** Like the other form, but encodes on {@code executor}. */
  static CompletableFuture<List<PartReference>> writeParts(
      List<FilePart> parts, int tier, PartWriter writer, Executor executor) {
    return Futures.mapConcurrently(
        parts,
        WRITE_CONCURRENCY,
        part -> Work.runOnExecutor(executor, () -> writePart(part, tier, writer)));
  }

  /** Describes a non-empty part. */
  static FilePartSummary summarizePart(FilePart part, int tier) {
    FileSummary statistics = new FileSummary();
    List<DataFile> extremes = new ArrayList<>();
    for (SortedFiles files : List.of(part.added(), part.removed())) {
      files.getBlocks().forEach(block -> block.forEach(statistics::addFile));
      if (files.getFileCount() > 0) {
        extremes.add(files.getFile(0));
        extremes.add(files.getFile(files.getFileCount() - 1));
      }
    }
    return FilePartSummary.newBuilder()
        .setFirstKey(ByteString.copyFrom(Collections.min(extremes).getSortKey()))
        .setLastKey(ByteString.copyFrom(Collections.max(extremes).getSortKey()))
        .setStatistics(ByteString.copyFrom(statistics.buildSummary().toBytes()))
        .setAddedByteCount(part.added().getEncodedByteCount())
        .setRemovedByteCount(part.removed().getEncodedByteCount())
        .setDigest(part.added().computeDigest() - part.removed().computeDigest())
        .setTier(tier)
        .build();
  }

  private static CompletableFuture<PartReference> writePart(
      FilePart part, int tier, PartWriter writer) {
    FilePartSummary summary = summarizePart(part, tier);
    return writer
        .writePart(encodePart(part))
        .thenApply(
            reference -> {
              writer.getStore().putCached(reference, FILES, part);
              return reference.toBuilder().setFiles(summary).build();
            });
  }

  private static byte[] encodePart(FilePart part) {
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
      return FilePartBody.newBuilder()
          .addAllAdded(compressBlocks(part.added(), compressor))
          .addAllRemoved(compressBlocks(part.removed(), compressor))
          .build()
          .toByteArray();
    }
  }

  private static List<FileBlock> compressBlocks(SortedFiles files, ZstdCompressCtx compressor) {
    List<FileBlock> blocks = new ArrayList<>();
    for (FileList block : files.getBlocks()) {
      byte[] bytes = block.toBytes().toByteArray();
      byte[] frame = new byte[(int) Zstd.compressBound(bytes.length)];
      int frameLength = compressor.compress(frame, bytes);
      blocks.add(
          FileBlock.newBuilder()
              .setByteCount(bytes.length)
              .setZstdFrame(UnsafeByteOperations.unsafeWrap(frame, 0, frameLength))
              .build());
    }
    return blocks;
  }

  private static FilePart decodePart(byte[] bytes) {
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      FilePartBody body = FilePartBody.parseFrom(input);
      long byteCount = countBytes(body.getAddedList()) + countBytes(body.getRemovedList());
      checkArgument(
          byteCount > 0 && byteCount <= MAX_BYTE_COUNT,
          "Part has %s uncompressed bytes, expected 1 to %s",
          byteCount,
          MAX_BYTE_COUNT);
      return new FilePart(
          decompressBlocks(body.getAddedList(), decompressor),
          decompressBlocks(body.getRemovedList(), decompressor));
    } catch (IOException | ZstdException failure) {
      throw new IllegalArgumentException("Part body is malformed", failure);
    }
  }

  private static long countBytes(List<FileBlock> blocks) {
    long byteCount = 0;
    for (FileBlock block : blocks) {
      byteCount += Integer.toUnsignedLong(block.getByteCount());
    }
    return byteCount;
  }

  private static SortedFiles decompressBlocks(
      List<FileBlock> blocks, ZstdDecompressCtx decompressor) {
    List<FileList> lists = new ArrayList<>();
    for (FileBlock block : blocks) {
      byte[] bytes = new byte[block.getByteCount()];
      int length = decompressor.decompress(bytes, block.getZstdFrame().toByteArray());
      checkArgument(
          length > 0 && length == bytes.length,
          "Block has %s bytes, and declares %s",
          length,
          bytes.length);
      lists.add(FileList.wrapTrusted(bytes));
    }
    return new SortedFiles(lists);
  }
}
