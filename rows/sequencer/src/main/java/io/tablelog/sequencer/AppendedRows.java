package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.store.DamagedObjectException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The rows of a small append, with all columns of {@code definition}. The encoding consists of the
 * definition, the number of rows and a Parquet file.
 */
record AppendedRows(TableDefinition definition, RowBatch rows) {
  byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeMessageNoTag(TableDefinitionCodec.encodeDefinition(definition));
      output.writeUInt32NoTag(rows.getRowCount());
      output.writeByteArrayNoTag(EncodedRows.encodeRows(rows));
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write a temporary file for an append: " + e, e);
    }
    return bytes.toByteArray();
  }

  /** Throws {@link IllegalArgumentException} if the values exceed {@code maxByteCount}. */
  static AppendedRows fromBytes(ByteString bytes, long maxByteCount) {
    CodedInputStream input = bytes.newCodedInput();
    try {
      TableDefinition definition =
          TableDefinitionCodec.decodeDefinition(TableDefinitionProto.parseFrom(input.readBytes()));
      int rowCount = input.readUInt32();
      checkArgument(
          rowCount <= SmallAppends.MAX_ROW_COUNT,
          "rowCount=%s is too large for a small append",
          rowCount);
      RowBatch rows = new RowBatch(definition.getSchema().getFields());
      DataFileReader reader =
          EncodedRows.openRows(definition, rows.getFields(), rowCount, input.readByteArray());
      for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        rows.appendRange(batch, 0, batch.getRowCount());
        checkArgument(
            rows.getByteCount() <= maxByteCount,
            "The append exceeds maxByteCount=%s",
            maxByteCount);
      }
      return new AppendedRows(definition, rows);
    } catch (IOException | DamagedObjectException e) {
      throw new IllegalArgumentException("The append is malformed: " + e.getMessage(), e);
    }
  }
}
