package io.tablelog.promisecheck.workload;

import com.google.common.base.Preconditions;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.client.Table;
import io.tablelog.core.verify.Verification;
import io.tablelog.data.DataEngine;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.KeyedRequest.FindPromotedBatches;
import io.tablelog.promisecheck.history.KeyedRequest.Promote;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.history.KeyedRequest.RerunUpserts;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Recorder;
import io.tablelog.promisecheck.history.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The coordinator's calls on one replica, in the warehouse of {@code target}. */
public record ReplicaPromoter(
    Replica replica, Catalog target, DataEngine engine, Recorder recorder) {
  /** The number of upserts to rerun on each side of the promoted version. */
  private static final int RERUN_COUNT = 10;

  /** Returns the promoted version. */
  public long promoteReplica(Catalog source) {
    return recorder
        .recordCall(
            new Promote(replica),
            () -> {
              ReplicaPromotion promotion =
                  ReplicaPromotion.findReplica(target, Workload.TABLE_NAME);
              long version =
                  replica == Replica.FENCED
                      ? promotion.promoteAfterFence(source)
                      : promotion.promoteWithoutFence();
              return Response.createResult(version, queryRows());
            })
        .version();
  }

  /** Looks up the batches of the source's {@code log}, reruns some, and verifies the table. */
  public void probePromotedTable(long promotedVersion, List<LogEntry> log, List<Call> calls) {
    Table table = target.loadTable(Workload.TABLE_NAME);
    var unusedBatches =
        recorder.recordCall(
            new FindPromotedBatches(replica),
            () -> {
              List<String> commits = new ArrayList<>();
              for (LogEntry entry : log) {
                if (entry.kind() == LogEntry.Kind.WRITE) {
                  table
                      .findBatch(Conversions.toBatchId(entry.batch()))
                      .ifPresent(
                          found ->
                              commits.add(
                                  FindPromotedBatches.formatCommit(
                                      entry.batch(), found.version())));
                }
              }
              return Response.createResult(0, Digest.computeDigest(commits));
            });
    List<Upsert> reruns = selectReruns(promotedVersion, log, calls);
    var unusedRows =
        recorder.recordCall(
            new RerunUpserts(replica, reruns),
            () -> {
              reruns.forEach(upsert -> KeyedWorkload.commitUpsert(table, upsert));
              return Response.createResult(0, queryRows());
            });
    Verification verification = table.verifyTable();
    Preconditions.checkState(
        verification.isValid(), "The promoted replica %s is invalid: %s", replica, verification);
  }

  private static List<Upsert> selectReruns(
      long promotedVersion, List<LogEntry> log, List<Call> calls) {
    Map<String, Upsert> upsertsByKey = new HashMap<>();
    for (Call call : calls) {
      if (call.request() instanceof Upsert upsert) {
        upsertsByKey.put(upsert.batch().getKey(), upsert);
      }
    }
    List<Upsert> committed = new ArrayList<>();
    int copiedCount = 0;
    for (LogEntry entry : log) {
      Upsert upsert = upsertsByKey.get(entry.batch().getKey());
      if (upsert != null) {
        committed.add(upsert);
        copiedCount += entry.version() <= promotedVersion ? 1 : 0;
      }
    }
    return committed.subList(
        Math.max(0, copiedCount - RERUN_COUNT),
        Math.min(committed.size(), copiedCount + RERUN_COUNT));
  }

  private Digest queryRows() {
    return KeyedWorkload.queryRows(engine, target, Table::getSnapshot).digest();
  }
}
