package io.tablelog.iceberg.metadata;

import com.google.protobuf.ByteString;
import io.tablelog.core.format.ExportManifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Encodes manifest lists. A busy table needs several a second, each with thousands of entries. So
 * an entry is encoded once, with its manifest, and every list copies its bytes.
 */
final class ManifestLists {
  private static final Set<Types.NestedField> OPTIONAL_FIELDS =
      Set.of(
          ManifestFile.PARTITION_SUMMARIES, ManifestFile.KEY_METADATA, ManifestFile.FIRST_ROW_ID);

  /** The schema of format 3. That of format 2 only lacks the optional last field. */
  private static final Schema SCHEMA =
      AvroSchemaUtil.convert(
          Types.StructType.of(
              ManifestFile.schema().columns().stream()
                  .map(field -> OPTIONAL_FIELDS.contains(field) ? field : field.asRequired())
                  .toList()),
          "manifest_file");

  private static final Schema SUMMARY_SCHEMA =
      SCHEMA.getField("partitions").schema().getTypes().get(1).getElementType();

  /**
   * Describes a manifest that was written for {@code version}, and whose files all have the status
   * EXISTING.
   *
   * @param partitions null if no filter may skip the manifest
   * @param hasRowIds whether all of its files state their first row ids, so that none inherits one
   */
  record ListEntry(
      String location,
      long byteCount,
      int specId,
      ManifestContent content,
      long version,
      long minSequenceNumber,
      int fileCount,
      long rowCount,
      @Nullable List<ManifestFile.PartitionFieldSummary> partitions,
      boolean hasRowIds) {}

  private ManifestLists() {}

  static ByteString encodeEntry(ListEntry entry) {
    GenericRecord record = new GenericData.Record(SCHEMA);
    record.put("manifest_path", entry.location());
    record.put("manifest_length", entry.byteCount());
    record.put("partition_spec_id", entry.specId());
    record.put("content", entry.content().id());
    record.put("sequence_number", entry.version());
    record.put("min_sequence_number", entry.minSequenceNumber());
    record.put("added_snapshot_id", entry.version());
    record.put("added_files_count", 0);
    record.put("existing_files_count", entry.fileCount());
    record.put("deleted_files_count", 0);
    record.put("added_rows_count", 0L);
    record.put("existing_rows_count", entry.rowCount());
    record.put("deleted_rows_count", 0L);
    if (entry.partitions() != null) {
      record.put(
          "partitions", entry.partitions().stream().map(ManifestLists::convertSummary).toList());
    }
    record.put("first_row_id", entry.hasRowIds() ? 0L : null);
    ByteString.Output output = ByteString.newOutput();
    try {
      new GenericDatumWriter<>(SCHEMA)
          .write(record, EncoderFactory.get().directBinaryEncoder(output, null));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteString();
  }

  static byte[] encodeList(List<ExportManifest> manifests, long version, int icebergFormat) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(SCHEMA))) {
      writer
          .setCodec(CodecFactory.deflateCodec(ManifestEncoder.COMPRESSION_LEVEL))
          .setMeta("snapshot-id", version)
          .setMeta("sequence-number", version)
          .setMeta("format-version", icebergFormat)
          .create(SCHEMA, output);
      for (ExportManifest manifest : manifests) {
        writer.appendEncoded(manifest.getListEntry().asReadOnlyByteBuffer());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }

  private static GenericRecord convertSummary(ManifestFile.PartitionFieldSummary summary) {
    GenericRecord record = new GenericData.Record(SUMMARY_SCHEMA);
    record.put("contains_null", summary.containsNull());
    record.put("contains_nan", summary.containsNaN());
    record.put("lower_bound", summary.lowerBound());
    record.put("upper_bound", summary.upperBound());
    return record;
  }
}
