package io.tablelog.verification;

import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.verification.ReferenceModel.Intent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A batch that a stream has sent to sequencers. Any of them may hold it for any time.
 *
 * @param rows the rows to append, or to upsert by their ids
 * @param outcome completed by the first sequencer that has one
 */
record StreamBatch(
    long incarnation,
    GroupedBatch member,
    Intent intent,
    List<Row> rows,
    CompletableFuture<Committed> outcome) {
  boolean isAppend() {
    return intent.operation.equals("append");
  }
}
