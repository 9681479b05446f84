package io.tablelog.iceberg.metadata;

import static org.apache.iceberg.DataFile.COLUMN_SIZES;
import static org.apache.iceberg.DataFile.CONTENT;
import static org.apache.iceberg.DataFile.EQUALITY_IDS;
import static org.apache.iceberg.DataFile.FILE_FORMAT;
import static org.apache.iceberg.DataFile.FILE_PATH;
import static org.apache.iceberg.DataFile.FILE_SIZE;
import static org.apache.iceberg.DataFile.FIRST_ROW_ID;
import static org.apache.iceberg.DataFile.KEY_METADATA;
import static org.apache.iceberg.DataFile.LOWER_BOUNDS;
import static org.apache.iceberg.DataFile.NAN_VALUE_COUNTS;
import static org.apache.iceberg.DataFile.NULL_VALUE_COUNTS;
import static org.apache.iceberg.DataFile.PARTITION_ID;
import static org.apache.iceberg.DataFile.PARTITION_NAME;
import static org.apache.iceberg.DataFile.RECORD_COUNT;
import static org.apache.iceberg.DataFile.SORT_ORDER_ID;
import static org.apache.iceberg.DataFile.SPLIT_OFFSETS;
import static org.apache.iceberg.DataFile.UPPER_BOUNDS;
import static org.apache.iceberg.DataFile.VALUE_COUNTS;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import io.tablelog.core.file.DataFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.Utf8;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.types.Types.IntegerType;
import org.apache.iceberg.types.Types.LongType;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.JsonUtil;

/**
 * Encodes data manifests, in 70% of the time of Iceberg's writer, which does not buffer its output
 * (journal/decisions/shared-export.md). Not thread-safe.
 */
final class DataManifests {
  private static final int STATUS_EXISTING = 0;
  private static final int CONTENT_DATA = 0;
  private static final Utf8 PARQUET = new Utf8("PARQUET");

  // The branches of the union in which Avro stores an optional field.
  private static final int ABSENT = 0;
  private static final int PRESENT = 1;

  private final ByteArrayOutputStream entry = new ByteArrayOutputStream();
  private final BinaryEncoder encoder = EncoderFactory.get().binaryEncoder(entry, null);
  private final IcebergLayout layout;
  private final PartitionSpec spec;
  private final Schema schema;
  private final Function<DataFile, StructLike> partitions;
  private final DatumWriter<StructLike> partitionWriter;

  /** Creates an encoder for files of {@code spec}. */
  DataManifests(IcebergLayout layout, PartitionSpec spec) {
    this.spec = spec;
    this.layout = layout;
    this.schema = createSchema(spec.partitionType());
    this.partitions = layout.createPartitionConverter();
    this.partitionWriter =
        InternalWriter.create(
            schema.getField("data_file").schema().getField(PARTITION_NAME).schema());
  }

  byte[] encodeManifest(List<DataFile> files, long snapshotId) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String specJson = PartitionSpecParser.toJson(spec);
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      writer
          .setCodec(CodecFactory.deflateCodec(ManifestEncoder.COMPRESSION_LEVEL))
          .setMeta("schema", layout.getSchemaJson())
          .setMeta("partition-spec", JsonUtil.mapper().readTree(specJson).get("fields").toString())
          .setMeta("partition-spec-id", spec.specId())
          .setMeta("format-version", layout.getFormat())
          .setMeta("content", "data")
          .create(schema, output);
      for (DataFile file : files) {
        entry.reset();
        writeEntry(file, snapshotId);
        encoder.flush();
        writer.appendEncoded(ByteBuffer.wrap(entry.toByteArray()));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }

  /** Returns the version that added {@code file}. Format version 1 does not record it. */
  static long getSequenceNumber(DataFile file) {
    return file.getAttributes().addedVersion().orElse(1);
  }

  private static Schema createSchema(StructType partitionType) {
    StructType file =
        StructType.of(
            CONTENT.asRequired(),
            FILE_PATH,
            FILE_FORMAT,
            required(PARTITION_ID, PARTITION_NAME, partitionType),
            RECORD_COUNT,
            FILE_SIZE,
            COLUMN_SIZES,
            VALUE_COUNTS,
            NULL_VALUE_COUNTS,
            NAN_VALUE_COUNTS,
            LOWER_BOUNDS,
            UPPER_BOUNDS,
            KEY_METADATA,
            SPLIT_OFFSETS,
            EQUALITY_IDS,
            SORT_ORDER_ID,
            FIRST_ROW_ID);
    return AvroSchemaUtil.convert(
        StructType.of(
            required(0, "status", IntegerType.get()),
            optional(1, "snapshot_id", LongType.get()),
            optional(3, "sequence_number", LongType.get()),
            optional(4, "file_sequence_number", LongType.get()),
            required(2, "data_file", file)),
        "manifest_entry");
  }

  /** Writes the fields of {@link #createSchema}, in their order. */
  private void writeEntry(DataFile file, long snapshotId) throws IOException {
    encoder.writeInt(STATUS_EXISTING);
    OptionalLong addedVersion = OptionalLong.of(getSequenceNumber(file));
    // Iceberg's rewrite_table_path omits a file whose snapshot_id is not a snapshot of the table.
    writeOptional(OptionalLong.of(snapshotId));
    writeOptional(addedVersion); // sequence_number
    writeOptional(addedVersion); // file_sequence_number
    encoder.writeInt(CONTENT_DATA);
    encoder.writeString(layout.getLocation(file));
    encoder.writeString(PARQUET);
    partitionWriter.write(partitions.apply(file), encoder);
    Metrics metrics = layout.convertStatistics(file);
    encoder.writeLong(metrics.recordCount());
    encoder.writeLong(file.getByteCount());
    encoder.writeIndex(ABSENT); // column_sizes
    writeMap(metrics.valueCounts());
    writeMap(metrics.nullValueCounts());
    writeMap(metrics.nanValueCounts());
    writeMap(metrics.lowerBounds());
    writeMap(metrics.upperBounds());
    encoder.writeIndex(ABSENT); // key_metadata
    encoder.writeIndex(ABSENT); // split_offsets
    encoder.writeIndex(ABSENT); // equality_ids
    encoder.writeIndex(ABSENT); // sort_order_id
    writeOptional(layout.hasRowIds() ? file.getAttributes().firstRowId() : OptionalLong.empty());
  }

  private void writeOptional(OptionalLong value) throws IOException {
    encoder.writeIndex(value.isPresent() ? PRESENT : ABSENT);
    if (value.isPresent()) {
      encoder.writeLong(value.getAsLong());
    }
  }

  /**
   * Writes counts or bounds by field id. Avro's maps have text keys, so this is an array of pairs.
   */
  private void writeMap(Map<Integer, ?> values) throws IOException {
    encoder.writeIndex(PRESENT);
    encoder.writeArrayStart();
    encoder.setItemCount(values.size());
    for (Map.Entry<Integer, ?> pair : values.entrySet()) {
      encoder.startItem();
      encoder.writeInt(pair.getKey());
      if (pair.getValue() instanceof ByteBuffer bound) {
        encoder.writeBytes(bound);
      } else {
        encoder.writeLong((Long) pair.getValue());
      }
    }
    encoder.writeArrayEnd();
  }
}
