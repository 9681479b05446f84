package io.tablelog.cli.demo;

import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One commit of the demo. Its rows are a function of its id, so that a rerun writes the same rows
 * and the checker can compute the table at any version. Rows with the same {@code id / GROUP_SIZE}
 * form a group, which spans all partitions.
 *
 * @param writerIndex the job's position in {@link #WRITER_KINDS}
 */
record DemoBatch(int writerIndex, int batchNumber) {
  static final String TABLE_NAME = "user_tags";

  static final int GROUP_SIZE = 200;

  /** What a job does, and how many batches it commits. */
  enum Kind {
    BACKFILL(1),
    STREAM(StreamWriter.BATCH_COUNT),
    MERGE(3),
    DELETE(4),
    UPSERT(StreamWriter.BATCH_COUNT);

    private final int batchCount;

    Kind(int batchCount) {
      this.batchCount = batchCount;
    }
  }

  static final List<Kind> WRITER_KINDS =
      List.of(
          Kind.BACKFILL,
          Kind.STREAM,
          Kind.STREAM,
          Kind.STREAM,
          Kind.MERGE,
          Kind.MERGE,
          Kind.DELETE,
          Kind.UPSERT,
          Kind.UPSERT,
          Kind.UPSERT);

  /** The stream that has no fault, and whose ids the merges and deletes also change. */
  static final int HEALTHY_STREAM = 3;

  private static final int MERGED_ID_STRIDE = 20;

  private static final int BACKFILL_GROUP_COUNT = 50;
  private static final long UPSERTED_GROUP = 999;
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
                          index ->
                              ", attribute_" + index + (index % 2 == 0 ? " bigint" : " string"))
                      .collect(Collectors.joining()),
              "tag")
          .withPrimaryKey(List.of("id"), "score");

  static List<DemoBatch> listBatches(int writerIndex) {
    return IntStream.rangeClosed(1, WRITER_KINDS.get(writerIndex).batchCount)
        .mapToObj(number -> new DemoBatch(writerIndex, number))
        .toList();
  }

  static List<DemoBatch> listAllBatches() {
    return IntStream.range(0, WRITER_KINDS.size())
        .mapToObj(DemoBatch::listBatches)
        .flatMap(List::stream)
        .toList();
  }

  Kind getKind() {
    return WRITER_KINDS.get(writerIndex);
  }

  BatchId toBatchId() {
    return BatchId.of(getKind().name().toLowerCase(Locale.ROOT) + "-" + writerIndex, batchNumber);
  }

  /** Returns the score of this batch's rows, which no other batch has. */
  int getScore() {
    return Math.toIntExact(getOwnGroup());
  }

  /** Returns the batch of the healthy stream after which this merge, delete or upsert starts. */
  DemoBatch getTrigger() {
    int triggerInterval = Kind.STREAM.batchCount / getKind().batchCount;
    return new DemoBatch(HEALTHY_STREAM, (batchNumber - 1) * triggerInterval + 1);
  }

  /**
   * A stream appends its own group. A merge upserts a sample of the backfill's and the healthy
   * stream's ids, including those that are not appended yet. A delete removes one id of that
   * sample. All upsert streams change the same ids, which no other job has. The highest score wins,
   * so the order of their batches within a version does not matter.
   */
  List<Long> listIds() {
    LongStream backfilledGroups = LongStream.range(0, BACKFILL_GROUP_COUNT);
    LongStream streamedGroups =
        listBatches(HEALTHY_STREAM).stream().mapToLong(DemoBatch::getOwnGroup);
    LongStream ids =
        switch (getKind()) {
          case BACKFILL -> backfilledGroups.flatMap(DemoBatch::streamIds);
          case STREAM -> streamIds(getOwnGroup());
          case MERGE ->
              LongStream.concat(backfilledGroups, streamedGroups)
                  .flatMap(DemoBatch::streamIds)
                  .filter(id -> id % MERGED_ID_STRIDE == 0);
          case UPSERT ->
              streamIds(UPSERTED_GROUP).filter(id -> id % (writerIndex + batchNumber) < 2);
          case DELETE -> streamIds(getTrigger().getOwnGroup()).limit(1);
        };
    return ids.boxed().toList();
  }

  RowSource createSource() {
    return createSource(createRows());
  }

  private static RowSource createSource(Iterable<List<Object>> rows) {
    return RowSource.ofRows(
        DEFINITION.getSchema().getFields().stream().map(Field::name).toList(), rows);
  }

  /** The source has no known size, so its job uploads files instead of sending rows to a server. */
  RowSource createUploadedSource() {
    return createSource(() -> createRows().iterator());
  }

  List<List<Object>> createRows() {
    return listIds().stream().map(id -> createRow(id, getScore())).toList();
  }

  private long getOwnGroup() {
    return writerIndex * GROUPS_PER_WRITER + batchNumber;
  }

  private static LongStream streamIds(long group) {
    return LongStream.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE);
  }

  static List<Object> createRow(long id, int score) {
    List<Object> row =
        Lists.newArrayList(
            id, TAGS.get((int) (id % TAGS.size())), FIRST_SEEN.plusSeconds(id), score);
    for (int index = 0; index < ATTRIBUTE_COUNT; index++) {
      long value = id * (index + 1) % 10_007;
      row.add(index % 2 == 0 ? value : "value-" + value);
    }
    return row;
  }
}
