package io.tablelog.cli.demo;

import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One commit of the demo. Its rows are a function of its id, so that a rerun writes the same rows
 * and the checker can compute the table at any version. Rows with the same {@code id / GROUP_SIZE}
 * form a group, which spans all partitions.
 *
 * @param writerIndex {@link #BACKFILL_INDEX}, {@link #MERGE_INDEX} or a stream from 1
 */
record DemoBatch(int writerIndex, int batchNumber) {
  static final String TABLE_NAME = "user_tags";

  static final int GROUP_SIZE = 200;
  static final int BACKFILL_INDEX = 0;
  static final int MERGE_INDEX = 9;

  private static final int BACKFILL_GROUP_COUNT = 50;
  private static final long GROUPS_PER_WRITER = 1000;
  private static final List<String> TAGS = List.of("garden", "kitchen", "sports", "toys");
  private static final Instant FIRST_SEEN = Instant.parse("2025-01-01T00:00:00Z");

  /** These make the table 30 columns wide. */
  private static final int ATTRIBUTE_COUNT = 26;

  static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "id bigint not null, tag string, seen timestamp, score int"
              + IntStream.range(0, ATTRIBUTE_COUNT)
                  .mapToObj(
                      index -> ", attribute_" + index + (index % 2 == 0 ? " bigint" : " string"))
                  .collect(Collectors.joining()),
          "tag");

  BatchId toBatchId() {
    String writerId =
        switch (writerIndex) {
          case BACKFILL_INDEX -> "backfill";
          case MERGE_INDEX -> "merge";
          default -> "stream-" + writerIndex;
        };
    return BatchId.of(writerId, batchNumber);
  }

  /** A merge updates the backfilled groups and inserts one group. A stream inserts one group. */
  List<Long> listGroups() {
    LongStream backfilledGroups = LongStream.range(0, BACKFILL_GROUP_COUNT);
    LongStream ownGroup = LongStream.of(writerIndex * GROUPS_PER_WRITER + batchNumber);
    LongStream groups =
        switch (writerIndex) {
          case BACKFILL_INDEX -> backfilledGroups;
          case MERGE_INDEX -> LongStream.concat(backfilledGroups, ownGroup);
          default -> ownGroup;
        };
    return groups.boxed().toList();
  }

  RowSource createSource() {
    return RowSource.ofRows(
        DEFINITION.getSchema().getFields().stream().map(Field::name).toList(), createRows());
  }

  /** Returns the rows, whose score is the batch number. */
  List<List<Object>> createRows() {
    return listGroups().stream()
        .flatMapToLong(group -> LongStream.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE))
        .mapToObj(this::createRow)
        .toList();
  }

  private List<Object> createRow(long id) {
    List<Object> row =
        Lists.newArrayList(
            id, TAGS.get((int) (id % TAGS.size())), FIRST_SEEN.plusSeconds(id), batchNumber);
    for (int index = 0; index < ATTRIBUTE_COUNT; index++) {
      long value = id * (index + 1) % 10_007;
      row.add(index % 2 == 0 ? value : "value-" + value);
    }
    return row;
  }
}
