package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.testing.MinioServer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.LifecycleRule;

class DoctorCommandTest {
  @TempDir private Path directory;

  @Test
  void passesInDirectoryAndLeavesNoProbe() {
    CommandRunner runner = new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.toString()));
    JsonNode result = runner.runJson("doctor");
    assertThat(result.get("passed").asBoolean()).isTrue();
    assertThat(result.findValuesAsText("name"))
        .contains("read", "write", "create-if-absent", "clock", "latency");
    assertThat(runner.runText("doctor")).hasLineCount(result.get("checks").size());
    assertThat(directory.resolve(".doctor")).doesNotExist();
    assertThat(runner.runFailure(2, "doctor", "absent")).contains("does not exist");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
  void reportsLifecycleRulesAndVersioningThatAffectTheWarehouse() throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory)) {
      CommandRunner runner = new CommandRunner(minio.createEnvironment());
      assertThat(runner.runText("doctor", "--warehouse=s3a://bucket/lake"))
          .contains(
              "PASS  credentials",
              "PASS  large upload",
              "PASS  lifecycle rules",
              "WARN  incomplete uploads",
              "PASS  versioning");

      configureBucket(minio);
      CommandRunner.Result result = runner.runCommand("doctor", "--warehouse=s3://bucket/lake");
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output())
          .contains("FAIL  lifecycle rules: the rules [old-logs]", "WARN  versioning");
      assertThat(runner.runText("doctor", "--warehouse=s3://bucket/safe"))
          .contains("old versions expire after 3 days");
    }
  }

  private static void configureBucket(MinioServer minio) {
    LifecycleRule expiration =
        createRule("old-logs", "lake/tags/log/").expiration(action -> action.days(90)).build();
    LifecycleRule oldVersions =
        createRule("old-versions", "safe")
            .noncurrentVersionExpiration(action -> action.noncurrentDays(3))
            .expiration(action -> action.expiredObjectDeleteMarker(true))
            .build();
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(minio.getEndpoint())
            .region(Region.US_EAST_1)
            .addPlugin(LegacyMd5Plugin.create())
            .credentialsProvider(
                () ->
                    AwsBasicCredentials.create(
                        MinioServer.ACCESS_KEY_ID, MinioServer.SECRET_ACCESS_KEY))
            .build()) {
      client.putBucketVersioning(
          request ->
              request
                  .bucket(MinioServer.BUCKET)
                  .versioningConfiguration(versioning -> versioning.status("Enabled")));
      client.putBucketLifecycleConfiguration(
          request ->
              request
                  .bucket(MinioServer.BUCKET)
                  .lifecycleConfiguration(lifecycle -> lifecycle.rules(expiration, oldVersions)));
    }
  }

  private static LifecycleRule.Builder createRule(String id, String prefix) {
    return LifecycleRule.builder().id(id).status("Enabled").filter(filter -> filter.prefix(prefix));
  }
}
