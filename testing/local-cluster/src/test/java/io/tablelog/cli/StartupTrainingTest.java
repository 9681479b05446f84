package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tablelog.cli.cluster.S3StartupTraining;
import org.junit.jupiter.api.Test;

class StartupTrainingTest {
  /** The launcher only warns when the training fails, so this test guards it. */
  @Test
  void runsEveryCommandOnS3AndThroughServer() {
    assertThatNoException().isThrownBy(() -> S3StartupTraining.main(new String[0]));
  }
}
