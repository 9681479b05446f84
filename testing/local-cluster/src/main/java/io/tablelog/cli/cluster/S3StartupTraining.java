package io.tablelog.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.cli.StartupTraining;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.s3.S3Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Extends {@link StartupTraining} to the classes of the S3 client, which need an endpoint. */
public final class S3StartupTraining {
  private static final String BUCKET = "training";

  private S3StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("tablelog-training-");
    try (InProcessCluster storage =
        InProcessCluster.startCluster(
            1, directory.resolve("storage"), LatencyProfile.NONE, BUCKET)) {
      Map<String, String> environment = new HashMap<>();
      environment.put("TABLELOG_WAREHOUSE", "s3://" + BUCKET);
      environment.put(S3Settings.ENDPOINTS_VARIABLE, storage.getEndpoints().get(0).toString());
      environment.put("AWS_ACCESS_KEY_ID", "training");
      environment.put("AWS_SECRET_ACCESS_KEY", "training");
      StartupTraining.runCommands(environment, directory);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    StartupTraining.main(arguments);
  }
}
