package io.tablelog.client.internal.sequencing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

final class BatchResponsesTest {
  @Test
  void leavesABatchUndecidedAfterALocalFailureOfTheSequencer() {
    var failure = new UncheckedIOException("Cannot write a temporary file", new IOException());

    assertThat(BatchResponses.encodeFailure(new CompletionException(failure)).getUndecided())
        .isEqualTo("On the sequencer's machine: Cannot write a temporary file");
  }
}
