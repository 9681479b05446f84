package io.tablelog.iceberg.deletes;

import com.google.common.collect.ImmutableSortedMap;
import io.tablelog.core.file.DataFile;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import io.tablelog.parquet.deletion.PositionDeleteFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.apache.iceberg.types.Comparators;
import org.roaringbitmap.RoaringBitmap;

/**
 * One object with the vectors of some data files: a Puffin object in Iceberg format 3, and a
 * Parquet file in format 2.
 *
 * @param blobByteCounts for each file, the size of its blob, or 0 in a Parquet file
 */
record EncodedVectors(byte[] bytes, List<Integer> blobByteCounts) {
  /** The blobs of a Puffin object follow its magic number. */
  static final int FIRST_BLOB_OFFSET = 4;

  /** Encodes the {@code positions} of each of the distinct {@code files}. */
  static EncodedVectors encodeVectors(
      List<DataFile> files, List<RoaringBitmap> positions, IcebergLayout layout) {
    if (layout.hasDeletionVectors()) {
      return encodePuffin(files, positions, layout);
    }
    ImmutableSortedMap.Builder<String, RoaringBitmap> positionsByLocation =
        new ImmutableSortedMap.Builder<>(Comparators.charSequences());
    for (int index = 0; index < files.size(); index++) {
      positionsByLocation.put(layout.getLocation(files.get(index)), positions.get(index));
    }
    return new EncodedVectors(
        PositionDeleteFiles.encodeFile(positionsByLocation.buildOrThrow()),
        Collections.nCopies(files.size(), 0));
  }

  private static EncodedVectors encodePuffin(
      List<DataFile> files, List<RoaringBitmap> positions, IcebergLayout layout) {
    InMemoryOutputFile buffer = new InMemoryOutputFile("vectors");
    List<Integer> blobByteCounts = new ArrayList<>();
    try (PuffinWriter writer = Puffin.write(buffer).build()) {
      for (DataFile file : files) {
        byte[] blob = DeletionVectorCodec.encodeBlob(positions.get(blobByteCounts.size()));
        blobByteCounts.add(blob.length);
        writer.add(
            new Blob(
                StandardBlobTypes.DV_V1,
                List.of(MetadataColumns.ROW_POSITION.fieldId()),
                /* snapshotId= */ -1,
                /* sequenceNumber= */ -1,
                ByteBuffer.wrap(blob),
                /* requestedCompression= */ null,
                Map.of(
                    "referenced-data-file", layout.getLocation(file),
                    "cardinality", Long.toString(file.getDeletedRowCount()))));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new EncodedVectors(buffer.toByteArray(), blobByteCounts);
  }
}
