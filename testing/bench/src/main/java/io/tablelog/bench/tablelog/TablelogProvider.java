package io.tablelog.bench.tablelog;

import io.tablelog.bench.driver.SystemProvider;
import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.workload.Workload;

/** Provides {@link TablelogSystem}. */
public final class TablelogProvider implements SystemProvider {
  @Override
  public String getName() {
    return "tablelog";
  }

  @Override
  public boolean usesTableServers() {
    return true;
  }

  /** Every workload is supported. */
  @Override
  public void checkSupported(Workload workload) {}

  @Override
  public SystemUnderTest openSystem(SystemSettings settings) {
    return new TablelogSystem(settings);
  }
}
