package io.tablelog.planner.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class FileActionsTest {
  /** A merge that updates 100 million rows in 50,000 files has this state for each file. */
  @Test
  void takesLessThanThreeBytesForAnUpdatedRow() throws IOException {
    RoaringBitmap positions =
        RoaringBitmap.bitmapOf(new Random(1).ints(2000, 0, 3_000_000).toArray());
    FileActions actions =
        new FileActions(
            new PackedBitmap(positions.clone()),
            new PackedBitmap(positions.clone()),
            MatchedSources.NONE,
            List.of(
                OutputSegment.ofConsecutiveRows("data/1/1/0123456789abcdef.parquet", positions, 0)),
            KeyedRows.NONE,
            null);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(actions);
    }
    assertThat(bytes.size()).isLessThan(3 * positions.getCardinality());
  }
}
