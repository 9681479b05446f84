package io.tablelog.bench.driver;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.ServiceLoader;

/** Finds the systems under test that are on the class path. */
public final class SystemProviders {
  private SystemProviders() {}

  public static SystemProvider findProvider(String name) {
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
