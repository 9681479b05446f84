package io.tablelog.cli.demo;

import io.tablelog.client.BatchId;
import io.tablelog.data.input.RowSource;
import java.time.Instant;
import java.util.List;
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
  static final String SCHEMA = "id bigint not null, tag string, seen timestamp, score int";
  static final int GROUP_SIZE = 200;
  static final int BACKFILL_INDEX = 0;
  static final int MERGE_INDEX = 9;

  private static final int BACKFILL_GROUP_COUNT = 50;
  private static final long GROUPS_PER_WRITER = 1000;
  private static final List<String> TAGS = List.of("garden", "kitchen", "sports", "toys");
  private static final Instant FIRST_SEEN = Instant.parse("2025-01-01T00:00:00Z");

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
    return RowSource.ofRows(List.of("id", "tag", "seen", "score"), createRows());
  }

  /** Returns the rows, whose score is the batch number. */
  List<List<Object>> createRows() {
    return listGroups().stream()
        .flatMapToLong(group -> LongStream.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE))
        .mapToObj(
            id ->
                List.<Object>of(
                    id,
                    TAGS.get((int) (id % TAGS.size())),
                    FIRST_SEEN.plusSeconds(id),
                    batchNumber))
        .toList();
  }
}
