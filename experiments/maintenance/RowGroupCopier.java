import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** A rejected design: concatenates row groups without decoding. It omits page indexes and row ids. */
final class RowGroupCopier {
  private static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  private RowGroupCopier() {}

  static void copyFiles(List<Path> inputs, Path target) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(target))) {
      output.write(MAGIC);
      long offset = MAGIC.length;
      List<RowGroup> groups = new ArrayList<>();
      FileMetaData footer = null;
      for (Path input : inputs) {
        byte[] bytes = Files.readAllBytes(input);
        int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, bytes.length - 8 - length, length));
        for (RowGroup group : footer.getRow_groups()) {
          groups.add(group.setFile_offset(offset));
          for (ColumnChunk chunk : group.getColumns()) {
            offset += copyChunk(bytes, chunk.getMeta_data(), output, offset);
          }
          group.getColumns().replaceAll(chunk -> new ColumnChunk(0).setMeta_data(chunk.getMeta_data()));
        }
      }
      footer.setRow_groups(groups).setNum_rows(groups.stream().mapToLong(RowGroup::getNum_rows).sum());
      ByteArrayOutputStream encoded = new ByteArrayOutputStream();
      Util.writeFileMetaData(footer, encoded);
      encoded.writeTo(output);
      output.write(ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(encoded.size()).put(MAGIC).array());
    }
  }

  private static long copyChunk(byte[] file, ColumnMetaData chunk, OutputStream output, long offset)
      throws IOException {
    long start = chunk.getData_page_offset();
    if (chunk.isSetDictionary_page_offset()) {
      start = chunk.getDictionary_page_offset();
      chunk.setDictionary_page_offset(offset);
    }
    chunk.setData_page_offset(chunk.getData_page_offset() - start + offset);
    output.write(file, (int) start, (int) chunk.getTotal_compressed_size());
    return chunk.getTotal_compressed_size();
  }
}
