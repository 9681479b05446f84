package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsColumn;
import io.tablelog.core.file.StatisticsColumns;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.ColumnSection;
import io.tablelog.core.format.FileBlock;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.PartSection;
import io.tablelog.core.part.Cacheable;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and reads parts in {@link PartLayout#COLUMNS}: a section for each column, then the body.
 */
final class ColumnarPartCodec {
  /** The limit on the uncompressed size of a body, and on that of all columns. */
  private static final int MAX_BYTE_COUNT = 32 << 20;

  private static final int FILES_PER_BLOCK = 1024;

  /** The whole part is one value, so that a merge does not mark every column as used. */
  private static final PartStore.Variant<FilePart> COMPLETE =
      new PartStore.Variant<>("complete", FilePart.class);

  private record CachedColumn(StatisticsColumn column) implements Cacheable {
    @Override
    public long getMemoryByteCount() {
      return column.getMemoryByteCount();
    }
  }

  private ColumnarPartCodec() {}

  /**
   * Returns whether the added files have all their statistics, as a reader of this layout assumes.
   */
  static boolean supportsPart(FilePart part) {
    return !Iterables.any(Iterables.concat(part.added().getBlocks()), DataFile::omitsStatistics);
  }

  /** Stores {@code part}, for which {@link #supportsPart} holds, and caches its body. */
  static CompletableFuture<PartReference> writePart(FilePart part, int tier, PartWriter writer) {
    Iterable<DataFile> added = Iterables.concat(part.added().getBlocks());
    ByteArrayOutputStream object = new ByteArrayOutputStream(part.getEncodedByteCount());
    List<ColumnSection> columnSections = writeColumns(added, object);
    FilePart body =
        new FilePart(omitStatistics(part.added()), omitStatistics(part.removed()), columnSections);
    FilePartSummary summary =
        PartCodec.summarizePart(
                new FilePart(part.added(), body.removed()), body.computeDigest(), tier)
            .toBuilder()
            .setBody(writeSection(PartCodec.encodeBody(body), object))
            .setBodyFileByteCount(body.getEncodedByteCount())
            .build();
    FilePart packedBody = body.packFiles();
    return writer
        .writePart(object.toByteArray())
        .thenApply(
            reference -> {
              writer.getStore().putCached(reference, PartCodec.FILES, packedBody);
              return reference.toBuilder().setFiles(summary).build();
            });
  }

  /** Returns the files without their statistics. */
  static CompletableFuture<FilePart> loadBody(
      PartReference part, PartStore store, LoadPriority priority) {
    return store.loadSection(
        part,
        part.getFiles().getBody(),
        PartCodec.FILES,
        priority,
        bytes -> PartCodec.decodeBody(bytes, MAX_BYTE_COUNT).packFiles());
  }

  /** Returns the files with all their statistics, in one request. */
  static CompletableFuture<FilePart> loadComplete(
      PartReference part, PartStore store, LoadPriority priority) {
    return store.loadPart(part, COMPLETE, priority, bytes -> decodeComplete(part, bytes));
  }

  /** Returns {@code body} with the statistics of {@code fieldIds}, in one request for each. */
  static CompletableFuture<FilePart> loadColumns(
      PartReference part,
      FilePart body,
      List<Integer> fieldIds,
      PartStore store,
      LoadPriority priority) {
    List<CompletableFuture<StatisticsColumn>> columns = new ArrayList<>();
    for (ColumnSection column : body.findColumnSections(fieldIds)) {
      columns.add(
          store
              .loadSection(
                  part,
                  column.getSection(),
                  createVariant(column),
                  priority,
                  bytes -> new CachedColumn(decodeColumn(column, bytes, body)))
              .thenApply(CachedColumn::column));
    }
    return Futures.collectResults(columns)
        .thenApply(loaded -> body.withStatistics(new StatisticsColumns(loaded, false)));
  }

  static void evictComplete(PartReference part, PartStore store) {
    store.evictCached(part, COMPLETE);
  }

  static boolean isCompleteCached(PartReference part, PartStore store) {
    return store.findEntry(part, COMPLETE) != null;
  }

  static boolean isColumnCached(PartReference part, ColumnSection column, PartStore store) {
    return store.findEntry(part, createVariant(column)) != null;
  }

  private static PartStore.Variant<CachedColumn> createVariant(ColumnSection column) {
    return new PartStore.Variant<>("column-" + column.getFieldId(), CachedColumn.class);
  }

  private static SortedFiles omitStatistics(SortedFiles files) {
    return new SortedFiles(
        Streams.stream(Iterables.partition(Iterables.concat(files.getBlocks()), FILES_PER_BLOCK))
            .map(slice -> FileList.projectFiles(StatisticsSelection.NONE, slice))
            .toList());
  }

  private static List<ColumnSection> writeColumns(
      Iterable<DataFile> files, ByteArrayOutputStream object) {
    SortedMap<Integer, byte[]> columns = StatisticsColumn.encodeColumns(files);
    List<FileBlock> blocks = BlockCodec.compressBlocks(columns.values());
    List<ColumnSection> sections = new ArrayList<>();
    for (int fieldId : columns.keySet()) {
      PartSection section = writeSection(blocks.get(sections.size()).toByteArray(), object);
      sections.add(ColumnSection.newBuilder().setFieldId(fieldId).setSection(section).build());
    }
    return sections;
  }

  private static PartSection writeSection(byte[] bytes, ByteArrayOutputStream object) {
    int offset = object.size();
    object.writeBytes(bytes);
    return PartSection.newBuilder()
        .setOffset(offset)
        .setByteCount(bytes.length)
        .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length))
        .build();
  }

  private static FilePart decodeComplete(PartReference part, byte[] object) {
    FilePart body =
        PartCodec.decodeBody(copySection(object, part.getFiles().getBody()), MAX_BYTE_COUNT);
    List<StatisticsColumn> columns =
        body.columnSections().stream()
            .map(column -> decodeColumn(column, copySection(object, column.getSection()), body))
            .toList();
    return body.withStatistics(new StatisticsColumns(columns, true));
  }

  private static byte[] copySection(byte[] object, PartSection section) {
    return Arrays.copyOfRange(
        object, (int) section.getOffset(), (int) (section.getOffset() + section.getByteCount()));
  }

  private static StatisticsColumn decodeColumn(ColumnSection column, byte[] bytes, FilePart body) {
    FileBlock block = PartCodec.parseMessage(FileBlock.parser(), bytes);
    return StatisticsColumn.decodeColumn(
        column.getFieldId(),
        BlockCodec.decompressBlocks(List.of(block), MAX_BYTE_COUNT).get(0),
        body.added().getFileCount());
  }
}
