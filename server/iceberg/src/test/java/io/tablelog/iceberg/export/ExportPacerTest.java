package io.tablelog.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ExportPacerTest {
  private final AtomicLong nanos = new AtomicLong(-5);
  private final ExportPacer pacer = new ExportPacer(nanos::get);

  @Test
  void limitsSuccessiveExportsToAHundredWritesASecond() {
    long startNanos = nanos.get();
    for (int step = 0; step < 100; step++) {
      nanos.addAndGet(pacer.getDelay(500).toNanos());
      pacer.recordExport(500);
    }

    // The credit pays for two exports, and the last one is not repaid yet.
    assertThat(Duration.ofNanos(nanos.get() - startNanos)).isEqualTo(Duration.ofSeconds(97 * 5));
  }

  @Test
  void delaysAnExportByAtMostItsOwnCostAndThirtySeconds() {
    pacer.recordExport(50_000);

    assertThat(pacer.getDelay(0)).isZero();
    assertThat(pacer.getDelay(5)).isEqualTo(Duration.ofMillis(50));
    assertThat(pacer.getDelay(50_000)).isEqualTo(Duration.ofSeconds(30));
  }
}
