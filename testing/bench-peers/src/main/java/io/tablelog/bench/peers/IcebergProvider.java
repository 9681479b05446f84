package io.tablelog.bench.peers;

import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;

/** Provides {@link IcebergSystem}. */
public final class IcebergProvider extends PeerProvider {
  @Override
  public String getName() {
    return "iceberg";
  }

  @Override
  public SystemUnderTest openSystem(SystemSettings settings) {
    return new IcebergSystem(new BlockingStore(settings.store()));
  }
}
