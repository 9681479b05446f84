package io.tablelog.parquet.format;

import com.google.common.io.CountingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Adds page checksums to a file whose writer stores none, without decoding its pages. */
public final class PageChecksums {
  private PageChecksums() {}

  /** Replaces the file at {@code path}. The result has no Bloom filters or page indexes. */
  public static void addChecksums(Path path) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    Path copy = path.resolveSibling(path.getFileName() + ".copy");
    try {
      try (CountingOutputStream output =
          new CountingOutputStream(new BufferedOutputStream(Files.newOutputStream(copy)))) {
        output.write("PAR1".getBytes(StandardCharsets.US_ASCII));
        List<RowGroup> groups = new ArrayList<>();
        for (RowGroup group : footer.getMetadata().getRow_groups()) {
          groups.add(copyRowGroup(FileRanges.ofFile(path), group, output));
        }
        output.write(ParquetFooter.encodeFooter(footer.withRowGroups(groups).getMetadata()));
      }
      Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + copy + ": " + e, e);
    }
  }

  private static RowGroup copyRowGroup(
      FileRanges file, RowGroup source, CountingOutputStream output) throws IOException {
    RowGroup group = ParquetFooter.removeIndexOffsets(source).setFile_offset(output.getCount());
    long uncompressedByteCount = 0;
    for (ColumnChunk chunk : group.getColumns()) {
      copyPages(file, chunk.getMeta_data(), output);
      DictionaryPruning.disableFloatingPointPruning(chunk.getMeta_data());
      uncompressedByteCount += chunk.getMeta_data().getTotal_uncompressed_size();
    }
    return group
        .setTotal_byte_size(uncompressedByteCount)
        .setTotal_compressed_size(output.getCount() - group.getFile_offset());
  }

  /** Copies the pages of {@code chunk}, and updates its offsets and sizes. */
  private static void copyPages(FileRanges file, ColumnMetaData chunk, CountingOutputStream output)
      throws IOException {
    long chunkOffset = output.getCount();
    try (InputStream input = file.openChunk(chunk)) {
      long valueCount = 0;
      while (valueCount < chunk.getNum_values()) {
        StoredPage page = StoredPage.readPage(input);
        if (page.header().isSetDictionary_page_header()) {
          chunk.setDictionary_page_offset(output.getCount());
        } else if (valueCount == 0) {
          chunk.setData_page_offset(output.getCount());
        }
        CRC32 checksum = new CRC32();
        checksum.update(page.body());
        Util.writePageHeader(page.header().setCrc((int) checksum.getValue()), output);
        output.write(page.body());
        valueCount += page.getValueCount();
      }
    }
    long byteCount = output.getCount() - chunkOffset;
    chunk.setTotal_uncompressed_size(
        chunk.getTotal_uncompressed_size() + byteCount - chunk.getTotal_compressed_size());
    chunk.setTotal_compressed_size(byteCount);
  }
}
