package io.tablelog.connectorfaults;

import java.io.IOException;
import java.util.List;
import java.util.Random;

/** A Spark application that runs a stream for each of its writers. */
final class SparkStreams implements FaultTarget {
  private final SparkApplication application;

  SparkStreams(SparkInstallation spark, List<String> writers) throws IOException {
    application =
        new SparkApplication(
            spark.startApplication("driver-" + writers.get(0), "StreamJob", writers));
  }

  @Override
  public List<String> getRoles() {
    return List.of("stream driver", "stream executor");
  }

  @Override
  public void injectFault(String role, Action action, Random random) throws Exception {
    boolean isInjected = false;
    while (!isInjected) {
      isInjected = application.tryInjectFault(role.equals("stream driver"), action, random);
    }
  }

  @Override
  public void awaitCompletion() throws Exception {
    application.awaitCompletion();
  }
}
