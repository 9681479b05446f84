package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.TableDroppedException;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import org.junit.jupiter.api.Test;

/** The log rules of the {@code fence} record. */
class FenceTest extends ScenarioTest {
  @Test
  void refusesAnAppendThatBeganBeforeTheFence() {
    long expectedVersion = appendRow(openTable(), "a").version();
    CheckedTable.PreparedAppend prepared =
        loop.awaitResult(openTable().prepareAppend(createRows("b")));

    assertThat(submitFence("first").hasAccepted()).isTrue();

    assertFailure(prepared.append().commitBatchAsync(createBatchId()), TableDroppedException.class);
    assertThat(model.getHead().number()).isEqualTo(expectedVersion);
  }

  @Test
  void refusesASecondFence() {
    assertThat(submitFence("first").hasAccepted()).isTrue();

    assertThat(submitFence("second").hasAccepted()).isFalse();

    assertThat(loop.awaitResult(startClient().getEngine().confirmHead()).getHeader().getFence())
        .satisfies(fence -> assertThat(fence.getReplicaId()).isEqualTo("first"));
  }

  private CommitResponse submitFence(String replicaId) {
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    request.getRecordBuilder().getFenceBuilder().setReplicaId(replicaId);
    return loop.awaitResult(startClient().service().submitCommit(request.build()));
  }
}
