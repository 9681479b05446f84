package io.tablelog.promisecheck.workload;

import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.FeedRow;
import io.tablelog.promisecheck.history.KeyedRequest.LookUpKey;
import io.tablelog.promisecheck.history.KeyedRequest.ReadChangedRows;
import io.tablelog.promisecheck.history.KeyedRow;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Queries, lookups and the row-level change feed of a table with a primary key. */
record KeyedReads(Session session) {
  Response queryRows(Random random, ReadMode mode) {
    long version = mode == ReadMode.TIME_TRAVEL ? session.chooseVersion(random) : 0;
    return session.recordCall(
        new Read(mode, true, Request.ALL_PARTITIONS, 0, version),
        () ->
            KeyedWorkload.queryRows(
                session.engine,
                session.catalog,
                table -> version == 0 ? table.getSnapshot() : table.getSnapshotAt(version)));
  }

  Response lookUpKey(Random random) {
    long id = random.nextInt(KeyedWrites.ID_COUNT);
    return session.recordCall(
        new LookUpKey(id),
        () -> {
          List<KeyedRow> rows =
              KeyedTable.of(session.table).lookUpRows(Map.of("id", id)).stream()
                  .map(values -> KeyedWorkload.toRow(values::get))
                  .toList();
          return Response.createResult(
              session.table.getSnapshot().getVersion(), Digest.computeDigest(rows));
        });
  }

  Response readChangedRows(Random random) {
    long throughVersion = session.getHighestVersion();
    ReadChangedRows feed =
        new ReadChangedRows(Math.max(0, throughVersion - 1 - random.nextInt(8)), throughVersion);
    return session.recordCall(
        feed,
        () -> {
          List<FeedRow> rows = new ArrayList<>();
          for (ChangedRow row :
              session.engine.readChangedRows(session.table, feed.afterVersion(), throughVersion)) {
            rows.add(
                new FeedRow(
                    row.version(),
                    FeedRow.Type.valueOf(row.type().name()),
                    KeyedWorkload.toRow(row.values()::get)));
          }
          return Response.createRowFeed(rows);
        });
  }
}
