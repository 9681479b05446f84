package io.tablelog.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.s3.BucketConfiguration;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketChecksTest {
  @ParameterizedTest
  @CsvSource({"7,PASS", "8,WARN"})
  void warnsIfOldVersionsExpireLate(int dayCount, Finding.Status expectedStatus) {
    BucketConfiguration bucket = new BucketConfiguration(List.of(), true, OptionalInt.of(dayCount));

    assertThat(BucketChecks.checkVersioning("Versioning", bucket, true).status())
        .isEqualTo(expectedStatus);
  }
}
