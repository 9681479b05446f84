package io.tablelog.conformance;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** A Parquet file with one column, as another program could have written it. */
final class ForeignFile {
  private final MessageType schema;
  private final List<Group> rows = new ArrayList<>();
  private Consumer<ExampleParquetWriter.Builder> options = builder -> {};
  private FooterEditor editor = (footer, body) -> {};

  /** Changes a footer. Bytes written to {@code body} go between the data and the footer. */
  interface FooterEditor {
    void editFooter(FileMetaData footer, ByteArrayOutputStream body) throws IOException;
  }

  /** Creates a file with {@code column}, in Parquet's syntax, and a row for each scalar given. */
  ForeignFile(String column, Object... values) {
    schema = MessageTypeParser.parseMessageType("message m { " + column + " }");
    for (Object value : values) {
      addRow(row -> addScalar(row, value));
    }
  }

  private void addScalar(Group row, Object value) {
    switch (schema.getType(0).asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> row.add(0, (Boolean) value);
      case INT32 -> row.add(0, (Integer) value);
      case INT64 -> row.add(0, (Long) value);
      case FLOAT -> row.add(0, (Float) value);
      case DOUBLE -> row.add(0, (Double) value);
      default ->
          row.add(
              0,
              value instanceof String text
                  ? Binary.fromString(text)
                  : Binary.fromConstantByteArray((byte[]) value));
    }
  }

  @CanIgnoreReturnValue
  ForeignFile addRow(Consumer<Group> filler) {
    Group row = new SimpleGroup(schema);
    filler.accept(row);
    rows.add(row);
    return this;
  }

  @CanIgnoreReturnValue
  ForeignFile setOptions(Consumer<ExampleParquetWriter.Builder> options) {
    this.options = options;
    return this;
  }

  @CanIgnoreReturnValue
  ForeignFile setFooterEditor(FooterEditor editor) {
    this.editor = editor;
    return this;
  }

  static ColumnChunk getFirstChunk(FileMetaData footer) {
    return footer.getRow_groups().get(0).getColumns().get(0);
  }

  @CanIgnoreReturnValue
  Path writeFile(Path directory) throws IOException {
    Path path = Files.createDirectories(directory).resolve("0.parquet");
    ExampleParquetWriter.Builder builder =
        ExampleParquetWriter.builder(new LocalOutputFile(path)).withType(schema);
    options.accept(builder);
    try (ParquetWriter<Group> writer = builder.build()) {
      for (Group row : rows) {
        writer.write(row);
      }
    }
    return Files.write(path, replaceFooter(Files.readAllBytes(path)));
  }

  private byte[] replaceFooter(byte[] bytes) throws IOException {
    ByteBuffer trailer =
        ByteBuffer.wrap(Arrays.copyOfRange(bytes, bytes.length - 8, bytes.length))
            .order(ByteOrder.LITTLE_ENDIAN);
    int length = trailer.getInt(0);
    int offset = bytes.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, offset, length));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, offset);
    editor.editFooter(footer, output);
    int bodyLength = output.size();
    Util.writeFileMetaData(footer, output);
    output.write(trailer.putInt(0, output.size() - bodyLength).array());
    return output.toByteArray();
  }

  @Override
  public String toString() {
    return schema.getType(0).toString().replaceAll("\\s+", " ");
  }
}
