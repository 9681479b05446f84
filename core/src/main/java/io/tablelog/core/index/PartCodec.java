package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.util.Native;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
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
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PartitioningCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Converts file parts to and from stored objects. */
final class PartCodec {
  /** The limit on a part's size, both stored and uncompressed. */
  static final int MAX_BYTE_COUNT = 8 << 20;

  static final PartStore.Variant<FilePart> FILES = new PartStore.Variant<>("files", FilePart.class);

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
      return store.loadPart(reference, FILES, priority, bytes -> decodeBody(bytes, MAX_BYTE_COUNT));
    }
    PartReference unedited = PartEdits.clearEdit(reference);
    return store.deriveValue(
        reference,
        FILES,
        () ->
            loadPart(unedited, store, priority)
                .thenCompose(
                    stored -> {
                      // Only the attempts to commit a part read it without its edit.
                      store.evictCached(unedited, FILES);
                      return TaskDispatcher.computeUrgently(
                          store, true, () -> PartEdits.applyEdit(stored, reference.getEdit()));
                    }));
  }

  /**
   * Encodes {@code parts} on the background executor, then stores and caches them. A part that
   * cannot be columnar gets the row layout.
   */
  static CompletableFuture<List<PartReference>> writeParts(
      List<FilePart> parts, int tier, PartLayout layout, PartWriter writer) {
    return Futures.mapConcurrently(
        layout == PartLayout.COLUMNS ? splitRowParts(parts, writer.getStore()) : parts,
        WRITE_CONCURRENCY,
        part ->
            TaskDispatcher.runInBackground(
                writer.getStore(),
                () ->
                    layout == PartLayout.COLUMNS && ColumnarPartCodec.supportsPart(part)
                        ? ColumnarPartCodec.writePart(part, tier, writer)
                        : writePart(part, part.computeDigest(), tier, writer)));
  }

  /** Splits the parts that cannot be columnar, because the row layout has a lower size limit. */
  private static List<FilePart> splitRowParts(List<FilePart> parts, PartStore store) {
    List<FilePart> result = new ArrayList<>();
    for (FilePart part : parts) {
      if (ColumnarPartCodec.supportsPart(part)) {
        result.add(part);
      } else {
        result.addAll(
            PartBuilder.mergeInputs(
                part.sliceRange(KeyRange.ALL), store.getCache().getPartByteCount()));
      }
    }
    return result;
  }

  /** Describes a non-empty part, whose {@code digest} the caller has computed. */
  static FilePartSummary summarizePart(FilePart part, long digest, int tier) {
    FileSummary statistics = new FileSummary();
    List<DataFile> extremes = new ArrayList<>();
    for (SortedFiles files : List.of(part.added(), part.removed())) {
      files.getBlocks().forEach(block -> block.forEach(statistics::addFile));
      if (files.getFileCount() > 0) {
        extremes.add(files.getFile(0));
        extremes.add(files.getFile(files.getFileCount() - 1));
      }
    }
    List<PartitionSpec> specs = statistics.listSpecs();
    return FilePartSummary.newBuilder()
        .setFirstKey(ByteString.copyFrom(Collections.min(extremes).getSortKey()))
        .setLastKey(ByteString.copyFrom(Collections.max(extremes).getSortKey()))
        .setStatistics(ByteString.copyFrom(statistics.buildSummary().toBytes()))
        .setAddedByteCount(part.added().getEncodedByteCount())
        .setRemovedByteCount(part.removed().getEncodedByteCount())
        .setDigest(digest)
        .setTier(tier)
        .addAllPartitionSpecs(
            specs.size() == 1 ? List.of() : Lists.transform(specs, PartitioningCodec::encodeSpec))
        .build();
  }

  /** Stores and caches {@code part} in {@link PartLayout#ROWS}. */
  static CompletableFuture<PartReference> writePart(
      FilePart part, long digest, int tier, PartWriter writer) {
    FilePartSummary summary = summarizePart(part, digest, tier);
    return writer
        .writePart(encodeBody(part))
        .thenApply(
            reference -> {
              writer.getStore().putCached(reference, FILES, part);
              return reference.toBuilder().setFiles(summary).build();
            });
  }

  static byte[] encodeBody(FilePart part) {
    return FilePartBody.newBuilder()
        .addAllAdded(compressFiles(part.added()))
        .addAllRemoved(compressFiles(part.removed()))
        .addAllColumns(part.columnSections())
        .build()
        .toByteArray();
  }

  /** Decodes a body whose file lists take at most {@code maxByteCount} bytes. */
  static FilePart decodeBody(byte[] bytes, int maxByteCount) {
    FilePartBody body = parseMessage(FilePartBody.parser(), bytes);
    checkArgument(body.getAddedCount() + body.getRemovedCount() > 0, "Part has no files");
    SortedFiles added = decompressFiles(body.getAddedList(), maxByteCount);
    SortedFiles removed =
        decompressFiles(body.getRemovedList(), maxByteCount - added.getEncodedByteCount());
    return new FilePart(added, removed, body.getColumnsList());
  }

  /** Returns a message whose byte fields are views of {@code bytes}. */
  static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (IOException failure) {
      throw new IllegalArgumentException("Part body is malformed", failure);
    }
  }

  private static List<FileBlock> compressFiles(SortedFiles files) {
    return BlockCodec.compressBlocks(
        Lists.transform(files.getBlocks(), block -> block.toBytes().toByteArray()));
  }

  private static SortedFiles decompressFiles(List<FileBlock> blocks, int maxByteCount) {
    return new SortedFiles(
        BlockCodec.decompressBlocks(blocks, maxByteCount).stream()
            .map(FileList::wrapTrusted)
            .toList());
  }
}
