package io.tablelog.spark.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.internal.hadoop.metadata.IndexReference;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.Test;

class RowSelectionTest {
  private static final int FILE_BYTE_COUNT = 1000;

  @Test
  void assignsEachRowToOneSplitAndDividesOnlyIndexedRowGroups() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<BlockMetaData> groups = new ArrayList<>();
      for (int count = random.nextInt(6); count > 0; count--) {
        groups.add(createRowGroup(random.nextInt(20), random.nextBoolean()));
      }
      long[] cuts =
          LongStream.concat(
                  LongStream.of(0, FILE_BYTE_COUNT),
                  random.longs(random.nextInt(8), 0, FILE_BYTE_COUNT))
              .sorted()
              .toArray();
      for (BlockMetaData group : groups) {
        List<Long> rowIndexes = new ArrayList<>();
        for (int index = 1; index < cuts.length; index++) {
          RowInterval rows =
              RowSelection.findIntervals(
                      groups, FILE_BYTE_COUNT, cuts[index - 1], cuts[index] - cuts[index - 1])
                  .get(group);
          if (rows != null) {
            LongStream.range(rows.start(), rows.end()).forEach(rowIndexes::add);
            if (group.getColumns().get(0).getOffsetIndexReference() == null) {
              assertThat(rows)
                  .as("seed=%d", seed)
                  .isEqualTo(new RowInterval(0, group.getRowCount()));
            }
          }
        }
        assertThat(rowIndexes)
            .as("seed=%d", seed)
            .isEqualTo(LongStream.range(0, group.getRowCount()).boxed().toList());
      }
    }
  }

  private static BlockMetaData createRowGroup(int rowCount, boolean hasOffsetIndex) {
    ColumnChunkMetaData chunk =
        ColumnChunkMetaData.get(
            ColumnPath.get("id"),
            Types.required(PrimitiveTypeName.INT64).named("id"),
            CompressionCodecName.ZSTD,
            null,
            Set.of(),
            null,
            0,
            0,
            rowCount,
            0,
            0);
    if (hasOffsetIndex) {
      chunk.setOffsetIndexReference(new IndexReference(0, 1));
    }
    BlockMetaData group = new BlockMetaData();
    group.setRowCount(rowCount);
    group.addColumn(chunk);
    return group;
  }
}
