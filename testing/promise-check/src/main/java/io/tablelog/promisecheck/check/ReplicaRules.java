package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.KeyedRequest.CopyReplica;
import io.tablelog.promisecheck.history.KeyedRequest.FindPromotedBatches;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.history.KeyedRequest.RerunUpserts;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import java.util.List;

/** Compares the copies to each replica, and the promoted table, with the model of the source. */
record ReplicaRules(
    History history, KeyedModel model, ObservedVersions observed, Violations violations) {
  void checkPromotion(Call promotion, Replica replica) {
    long version = promotion.response().version();
    violations.checkRule(
        Rule.REPLICA_VERSION,
        model.hasVersion(version)
            && (replica == Replica.FORCED || version == model.getHeadVersion()),
        "The source lacks the promoted version, or a fenced source has a later one",
        promotion);
    if (!model.hasVersion(version)) {
      return;
    }
    checkDigest(promotion, model.getState(version).computeDigest());
    for (Call call : history.calls()) {
      if (call.request() instanceof CopyReplica copy && copy.replica() == replica) {
        checkCopy(call, promotion);
      } else if (call.request().equals(new FindPromotedBatches(replica))) {
        checkDigest(call, Digest.computeDigest(listCommits(version)));
      } else if (call.request() instanceof RerunUpserts rerun && rerun.replica() == replica) {
        KeyedState state = model.getState(version);
        for (Upsert upsert : rerun.upserts()) {
          state = model.getVersion(upsert.batch()) > version ? state.executeRequest(upsert) : state;
        }
        checkDigest(call, state.computeDigest());
      }
    }
  }

  private void checkCopy(Call copy, Call promotion) {
    long version = copy.response().version();
    violations.checkRule(
        Rule.REPLICA_VERSION,
        !copy.hasOutcome(Outcome.OK)
            || (version >= observed.getHighestBefore(copy.startNanos())
                && version <= promotion.response().version()),
        "A copy lacks an earlier commit, or has a version that the promoted table lacks",
        copy,
        promotion);
    violations.checkRule(
        Rule.REPLICA_VERSION,
        !copy.hasOutcome(Outcome.REPLICA_PROMOTED) || copy.endNanos() > promotion.startNanos(),
        "A copy was refused before the promotion began",
        copy);
  }

  private List<String> listCommits(long throughVersion) {
    return history.summary().log().stream()
        .filter(entry -> entry.kind() == LogEntry.Kind.WRITE && entry.version() <= throughVersion)
        .map(entry -> FindPromotedBatches.formatCommit(entry.batch(), entry.version()))
        .toList();
  }

  private void checkDigest(Call call, Digest expected) {
    violations.checkRule(
        Rule.PROMOTED_TABLE,
        expected.equals(call.response().digest()),
        "The promoted table's rows or batch ids differ from the model's",
        expected,
        call.response(),
        call.request());
  }
}
