package io.tablelog.promisecheck.workload;

import io.tablelog.client.Catalog;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.Snapshot;
import io.tablelog.core.expression.Predicate;
import io.tablelog.data.query.QueryResult;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.FindBatch;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Dashboards, time travel, change feeds and batch lookups. */
record ReadOperations(Session session, Supplier<Catalog> catalogOpener) {
  Response planScan(Random random, ReadMode mode) {
    Read read = createRead(random, mode, false, choosePartition(random));
    return session.recordCall(
        read,
        () -> {
          ScanPlan plan = createPlan(read);
          return Response.createResult(
              plan.snapshot().getVersion(),
              Digest.computeDigest(Conversions.toFileRefs(plan.files())));
        });
  }

  Response queryRows(Random random, ReadMode mode) {
    return runQuery(createRead(random, mode, true, choosePartition(random)));
  }

  Response queryAllRows(Random random) {
    return runQuery(createRead(random, ReadMode.LINEARIZABLE, true, Request.ALL_PARTITIONS));
  }

  Response readChanges(Random random) {
    long throughVersion = session.chooseVersion(random);
    ReadChanges feed =
        new ReadChanges(
            Math.max(0, throughVersion - random.nextInt(60)),
            throughVersion,
            choosePartition(random));
    return session.recordCall(feed, () -> Conversions.readFeed(session.table, feed));
  }

  Response findBatch(Random random) {
    Batch batch = session.chooseSharedBatch(random, "stream-" + random.nextInt(3));
    return session.recordCall(
        new FindBatch(batch),
        () ->
            Response.createResult(
                session
                    .table
                    .findBatch(Conversions.toBatchId(batch))
                    .map(CommittedBatch::version)
                    .orElse(0L),
                Digest.EMPTY));
  }

  private ScanPlan createPlan(Read read) {
    Predicate predicate = Conversions.toPredicate(read.partition());
    return switch (read.mode()) {
      case LINEARIZABLE -> session.table.planScan(predicate);
      case STALE -> session.table.planScan(predicate, Duration.ofMillis(read.stalenessMillis()));
      case TIME_TRAVEL -> {
        Snapshot snapshot = getSnapshot(read);
        yield new ScanPlan(snapshot, snapshot.scanFiles(predicate));
      }
      case COLD -> {
        try (Catalog catalog = catalogOpener.get()) {
          yield catalog.loadTable(Workload.TABLE_NAME).planScan(predicate);
        }
      }
    };
  }

  private Snapshot getSnapshot(Read read) {
    return switch (read.mode()) {
      case LINEARIZABLE, COLD -> session.table.getSnapshot();
      case STALE -> session.table.getSnapshot(Duration.ofMillis(read.stalenessMillis()));
      case TIME_TRAVEL -> session.table.getSnapshotAt(read.version());
    };
  }

  private Response runQuery(Read read) {
    String sql =
        "SELECT part, id, val FROM "
            + Workload.TABLE_NAME
            + (read.partition() == Request.ALL_PARTITIONS
                ? ""
                : " WHERE part = " + read.partition());
    return session.recordCall(
        read,
        () -> {
          try (QueryResult result =
              session.engine.runQuery(session.catalog, sql, table -> getSnapshot(read))) {
            List<Row> rows = new ArrayList<>();
            for (List<@Nullable Object> values : result) {
              rows.add(
                  new Row(
                      (int) toLong(values.get(0)), toLong(values.get(1)), toLong(values.get(2))));
            }
            return Response.createResult(
                result.getScans().get(0).version(), Digest.computeDigest(rows));
          }
        });
  }

  private Read createRead(Random random, ReadMode mode, boolean readsRows, int partition) {
    return new Read(
        mode,
        readsRows,
        partition,
        mode == ReadMode.STALE ? 50 + random.nextInt(2000) : 0,
        mode == ReadMode.TIME_TRAVEL ? session.chooseVersion(random) : 0);
  }

  private static int choosePartition(Random random) {
    return random.nextInt(Request.ALL_PARTITIONS, Workload.PARTITION_COUNT);
  }

  private static long toLong(@Nullable Object value) {
    return ((Number) Objects.requireNonNull(value, "A column of the result is null")).longValue();
  }
}
