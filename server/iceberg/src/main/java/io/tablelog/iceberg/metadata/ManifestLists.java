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
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;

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

  private ManifestLists() {}

  /**
   * Returns the entry of a manifest that was written for {@code version}.
   *
   * @param hasRowIds whether all of its files state their first row ids, so that none inherits one
   */
  static ByteString encodeEntry(
      ManifestFile manifest, String location, long version, boolean hasRowIds) throws IOException {
    GenericRecord entry = new GenericData.Record(SCHEMA);
    entry.put("manifest_path", location);
    entry.put("manifest_length", manifest.length());
    entry.put("partition_spec_id", manifest.partitionSpecId());
    entry.put("content", manifest.content().id());
    entry.put("sequence_number", version);
    entry.put("min_sequence_number", manifest.minSequenceNumber());
    entry.put("added_snapshot_id", version);
    entry.put("added_files_count", manifest.addedFilesCount());
    entry.put("existing_files_count", manifest.existingFilesCount());
    entry.put("deleted_files_count", manifest.deletedFilesCount());
    entry.put("added_rows_count", manifest.addedRowsCount());
    entry.put("existing_rows_count", manifest.existingRowsCount());
    entry.put("deleted_rows_count", manifest.deletedRowsCount());
    entry.put(
        "partitions", manifest.partitions().stream().map(ManifestLists::convertSummary).toList());
    entry.put("first_row_id", hasRowIds ? 0L : null);
    ByteString.Output output = ByteString.newOutput();
    new GenericDatumWriter<>(SCHEMA)
        .write(entry, EncoderFactory.get().directBinaryEncoder(output, null));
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
