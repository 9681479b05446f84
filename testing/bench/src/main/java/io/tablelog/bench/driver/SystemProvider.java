package io.tablelog.bench.driver;

import io.tablelog.bench.workload.Workload;

/** Opens one kind of system under test. Implementations are found with {@link ServiceLoader}. */
public interface SystemProvider {
  /** Returns the value of the option {@code --system} that selects this provider. */
  String getName();

  /** Returns whether the system uses Tablelog's table servers. */
  boolean usesTableServers();

  /** Throws {@link IllegalArgumentException} if the driver cannot run {@code workload}. */
  void checkSupported(Workload workload);

  SystemUnderTest openSystem(SystemSettings settings);
}
