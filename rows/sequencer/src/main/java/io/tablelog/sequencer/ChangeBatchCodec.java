package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a change batch as: a version byte; the table's definition; the number of column sets, and
 * the field ids of each; the number of changes; and a Parquet file with one row for each change,
 * whose last column is the index of its column set, or -1 for a delete. If an upsert omits struct
 * members, their field ids follow for each column set. Numbers are varints, and a length precedes
 * each list and byte string.
 */
final class ChangeBatchCodec {
  private static final int VERSION = 1;
  private static final int OPERATION_FIELD_ID = 2147483000;

  private ChangeBatchCodec() {}

  static byte[] encodeBatch(ChangeBatch batch) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeUInt32NoTag(VERSION);
      output.writeMessageNoTag(TableDefinitionCodec.encodeDefinition(batch.getDefinition()));
      output.writeUInt32NoTag(batch.getColumnSets().size());
      for (NamedFields named : batch.getColumnSets()) {
        BitSet columns = named.columns();
        output.writeUInt32NoTag(columns.cardinality());
        for (int column : columns.stream().toArray()) {
          output.writeUInt32NoTag(batch.getRows().getFields().get(column).id());
        }
      }
      output.writeUInt32NoTag(batch.getChangeCount());
      output.writeByteArrayNoTag(encodeRows(batch));
      if (batch.getColumnSets().stream().anyMatch(named -> !named.omittedMemberIds().isEmpty())) {
        for (NamedFields named : batch.getColumnSets()) {
          output.writeUInt32NoTag(named.omittedMemberIds().size());
          for (int memberId : named.omittedMemberIds()) {
            output.writeUInt32NoTag(memberId);
          }
        }
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write a temporary file for a change batch: " + e, e);
    }
    return bytes.toByteArray();
  }

  /** Returns the bytes of the definition in {@code content}, or 0 if that is empty or malformed. */
  static int readDefinitionLength(ByteString content) {
    CodedInputStream input = content.newCodedInput();
    try {
      int length = input.readUInt32() == VERSION ? input.readUInt32() : 0;
      return length >= 0 && length <= content.size() ? length : 0;
    } catch (IOException malformed) {
      return 0;
    }
  }

  /** Decodes a batch with the columns of {@code target}, or with its own if that is null. */
  static ChangeBatch decodeBatch(byte[] bytes, @Nullable TableDefinition target) {
    return decodeBatch(bytes, target, ChangeBatch.MAX_BYTE_COUNT);
  }

  /** Like the other form, but fails as soon as the values exceed {@code maxByteCount}. */
  static ChangeBatch decodeBatch(
      byte[] bytes, @Nullable TableDefinition target, long maxByteCount) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      int version = input.readUInt32();
      checkArgument(
          version == VERSION, "The change batch has version=%s, expected %s", version, VERSION);
      TableDefinition original =
          TableDefinitionCodec.decodeDefinition(TableDefinitionProto.parseFrom(input.readBytes()));
      TableDefinition definition = target == null ? original : target;
      List<Field> columns = ChangeBatch.listColumns(definition);
      List<Integer> fieldIds = columns.stream().map(Field::id).toList();
      List<BitSet> columnSets = new ArrayList<>();
      for (int setCount = input.readUInt32(); columnSets.size() < setCount; ) {
        BitSet named = new BitSet();
        for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
          int index = fieldIds.indexOf(input.readUInt32());
          // Only a target may lack a named column.
          if (index >= 0 || target == null) {
            named.set(index);
          }
        }
        columnSets.add(named);
      }
      int changeCount = input.readUInt32();
      ChangeBatch.checkSize(changeCount, 0);
      byte[] content = input.readByteArray();
      List<Set<Integer>> omittedMemberIds = readOmittedMembers(input, columnSets.size());
      List<NamedFields> namedFields = new ArrayList<>();
      for (BitSet named : columnSets) {
        Set<Integer> omitted = omittedMemberIds.get(namedFields.size());
        namedFields.add(
            NamedFields.ofColumns(named)
                .omitMembers(
                    columns,
                    id -> omitted.contains(id) || original.getSchema().findField(id).isEmpty()));
      }
      DecodedChanges changes = new DecodedChanges(definition, namedFields);
      DataFileReader reader =
          EncodedRows.openRows(definition, listStoredColumns(columns), changeCount, content);
      for (RowBatch rows = reader.readBatch(); rows != null; rows = reader.readBatch()) {
        changes.addRows(rows);
        checkArgument(
            changes.getByteCount() <= maxByteCount,
            "The change batch exceeds maxByteCount=%s",
            maxByteCount);
      }
      return changes.build();
    } catch (IOException | DamagedObjectException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("The change batch is malformed: " + e.getMessage(), e);
    }
  }

  private static List<Set<Integer>> readOmittedMembers(CodedInputStream input, int setCount)
      throws IOException {
    if (input.isAtEnd()) {
      return Collections.nCopies(setCount, Set.of());
    }
    List<Set<Integer>> sets = new ArrayList<>();
    while (sets.size() < setCount) {
      Set<Integer> memberIds = new HashSet<>();
      for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
        memberIds.add(input.readUInt32());
      }
      sets.add(memberIds);
    }
    return sets;
  }

  private static byte[] encodeRows(ChangeBatch batch) throws IOException {
    RowBatch values = batch.getRows();
    int operationColumn = values.getFields().size();
    RowBatch rows = new RowBatch(listStoredColumns(values.getFields()));
    try (ScratchDirectory scratch =
        new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      FileEncoder encoder = new FileEncoder(new FileSchema(rows.getFields()), scratch::getPath);
      for (int start = 0; start < values.getRowCount(); start += RowBatch.TARGET_ROW_COUNT) {
        int end = Math.min(values.getRowCount(), start + RowBatch.TARGET_ROW_COUNT);
        for (int column = 0; column < operationColumn; column++) {
          rows.getColumn(column).appendRange(values.getColumn(column), start, end);
        }
        for (int index = start; index < end; index++) {
          rows.getColumn(operationColumn).appendObject(batch.getOperation(index));
        }
        rows.finishRows(end - start);
        encoder.writeBatch(rows);
        rows.clearRows();
      }
      return encoder.finishBytes();
    }
  }

  /**
   * Readers match by field id, so generated names avoid a collision with the operation's column.
   */
  private static List<Field> listStoredColumns(List<Field> columns) {
    return Stream.concat(
            columns.stream()
                .map(field -> new Field(field.id(), "c" + field.id(), field.type(), true)),
            Stream.of(new Field(OPERATION_FIELD_ID, "operation", PrimitiveType.INT, true)))
        .toList();
  }
}
