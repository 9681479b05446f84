package io.tablelog.bench.peers;

import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;

/** Provides {@link DeltaSystem}. */
public final class DeltaProvider extends PeerProvider {
  @Override
  public String getName() {
    return "delta";
  }

  @Override
  public SystemUnderTest openSystem(SystemSettings settings) {
    return new DeltaSystem(new BlockingStore(settings.store()));
  }
}
