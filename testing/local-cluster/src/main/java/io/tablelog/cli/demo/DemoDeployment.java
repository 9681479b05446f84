package io.tablelog.cli.demo;

import java.io.IOException;
import java.util.Map;

/** The storage and the table servers on which the demo's scenario runs. */
interface DemoDeployment {
  /** Returns the variables that a client needs. */
  Map<String, String> getEnvironment();

  /** Kills the table server at {@code address}, and returns its name. */
  String killServer(String address) throws IOException, InterruptedException;

  /** Kills one process of the storage service, and returns its name. */
  String killStorageNode() throws IOException, InterruptedException;
}
