package io.tablelog.bench;

import com.google.common.collect.Lists;
import io.tablelog.bench.driver.SystemProvider;
import java.util.List;
import java.util.ServiceLoader;

/** Finds the systems under test that are on the class path. */
final class SystemProviders {
  private SystemProviders() {}

  static SystemProvider findProvider(String name) {
    List<SystemProvider> providers = Lists.newArrayList(ServiceLoader.load(SystemProvider.class));
    return providers.stream()
        .filter(provider -> provider.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--system=%s must be one of %s"
                        .formatted(name, Lists.transform(providers, SystemProvider::getName))));
  }
}
