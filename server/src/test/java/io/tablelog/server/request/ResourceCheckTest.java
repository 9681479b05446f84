package io.tablelog.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.server.request.ResourceCheck.ResourceSample;
import org.junit.jupiter.api.Test;

class ResourceCheckTest {
  private ResourceSample sample = new ResourceSample(0, 0, 0.1, 1000);
  private final ResourceCheck check = new ResourceCheck(() -> sample);

  @Test
  void reportsAHeapOnlyWhileItIsFullAndCollectedMostOfTheTime() {
    sample = new ResourceSample(1000, 900, 0.5, 1000);
    assertThat(check.findProblem()).isEmpty();
    sample = new ResourceSample(2000, 1000, 0.95, 1000);
    assertThat(check.findProblem()).isEmpty();

    sample = new ResourceSample(3000, 1900, 0.95, 1000);
    assertThat(check.findProblem().orElseThrow()).contains("heap is full");

    sample = new ResourceSample(4000, 1900, 0.95, 1000);
    assertThat(check.findProblem()).isEmpty();
  }

  @Test
  void reportsAShortageOfFileDescriptors() {
    sample = new ResourceSample(1000, 0, 0.1, 3);

    assertThat(check.findProblem().orElseThrow()).contains("file descriptors");
  }

  @Test
  void findsNoProblemInThisProcess() {
    assertThat(new ResourceCheck().findProblem()).isEmpty();
  }
}
