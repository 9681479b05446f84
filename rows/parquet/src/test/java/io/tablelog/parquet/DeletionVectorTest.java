package io.tablelog.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class DeletionVectorTest {
  private static final List<RoaringBitmap> BITMAPS =
      List.of(
          RoaringBitmap.bitmapOf(0),
          RoaringBitmap.bitmapOfRange(5, 200_000),
          RoaringBitmap.bitmapOf(new Random(1).ints(50_000, 0, 300_000).toArray()),
          RoaringBitmap.bitmapOf(7, Integer.MAX_VALUE - 1));

  private final TableFixture table = new TableFixture("id int");
  private final DeletionVectorWriter writer =
      new DeletionVectorWriter(table.store, table::allocatePath);
  private final List<DataFile> files = new ArrayList<>();

  @BeforeEach
  void writeVectors() {
    for (RoaringBitmap positions : BITMAPS) {
      DataFile file =
          DataFile.builder()
              .setPath("/imported/\"" + files.size())
              .setRowCount(Integer.MAX_VALUE)
              .build();
      files.add(
          file.withAttributes(
              FileAttributes.NONE.withDeletionVector(writer.addVector(file, positions, 1000))));
    }
    writer.uploadVectors().join();
  }

  @Test
  void readsTheVectorsOfOneObjectWithOneRequest() {
    assertEquals(BITMAPS, new DeletionVectorReader(table.store).readVectors(files).join());
    assertThat(table.requestLengths).hasSize(1);
  }

  @Test
  void agreesWithIceberg() throws IOException {
    try (PuffinReader reader =
        Puffin.read(new InMemoryInputFile(table.readObject("file0"))).build()) {
      List<RoaringBitmap> bitmaps = new ArrayList<>();
      for (var blob : reader.readAll(reader.fileMetadata().blobs())) {
        BlobMetadata metadata = blob.first();
        assertThat(metadata.type()).isEqualTo("deletion-vector-v1");
        assertThat(metadata.properties())
            .containsEntry("referenced-data-file", "/imported/\"" + bitmaps.size());
        PositionDeleteIndex index =
            PositionDeleteIndex.deserialize(
                ByteBuffers.toByteArray(blob.second()), describeBlob(metadata));
        RoaringBitmap positions = new RoaringBitmap();
        index.forEach(position -> positions.add((int) position));
        assertEquals(positions, DeletionVectorCodec.decodeBlob(index.serialize()));
        bitmaps.add(positions);
      }
      assertEquals(BITMAPS, bitmaps);
    }
  }

  @Test
  void keepsTheTimeOfTheOldestDeletion() {
    assertThat(
            writer
                .addVector(files.get(0), RoaringBitmap.bitmapOf(0, 1), 2000)
                .oldestDeletionTimeMs())
        .isEqualTo(1000);
  }

  @Test
  void refusesADamagedVector() {
    byte[] bytes = table.readObject("file0");
    bytes[40] ^= 1;
    table.store.putObject("file0", bytes).join();

    assertThatThrownBy(
            () ->
                Transfers.awaitResult(
                    new DeletionVectorReader(table.store).readVector(files.get(0))))
        .isInstanceOf(DamagedObjectException.class)
        .hasMessageContainingAll("file0", "checksum");
  }

  private static DeleteFile describeBlob(BlobMetadata metadata) {
    return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
        .ofPositionDeletes()
        .withPath("vectors.puffin")
        .withFileSizeInBytes(1)
        .withReferencedDataFile(metadata.properties().get("referenced-data-file"))
        .withRecordCount(Long.parseLong(metadata.properties().get("cardinality")))
        .withContentOffset(metadata.offset())
        .withContentSizeInBytes(metadata.length())
        .build();
  }
}
