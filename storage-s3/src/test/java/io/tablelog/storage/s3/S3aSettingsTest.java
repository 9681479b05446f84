package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3aSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "s3.eu-west-1.amazonaws.com,,eu-west-1",
    "https://s3.cn-north-1.amazonaws.com.cn,,cn-north-1",
    "s3.amazonaws.com,,",
    "bucket.vpce-1a2b.s3.us-gov-west-1.vpce.amazonaws.com,https://bucket.vpce-1a2b.s3.us-gov-west-1.vpce.amazonaws.com,us-gov-west-1",
    "http://store.invalid:9000,http://store.invalid:9000,"
  })
  void derivesEndpointAndRegion(String endpoint, String expectedEndpoint, String expectedRegion) {
    Map<String, String> variables =
        S3aSettings.translateSettings(Map.of("fs.s3a.endpoint", endpoint), "lake");
    assertThat(variables.get(Variables.S3_ENDPOINT)).isEqualTo(expectedEndpoint);
    assertThat(variables.get(Variables.REGION)).isEqualTo(expectedRegion);
  }

  @Test
  void takesRelatedSettingsFromOneSource() {
    Map<String, String> settings =
        Map.of(
            "fs.s3a.access.key",
            "global",
            "fs.s3a.secret.key",
            "global-secret",
            "fs.s3a.bucket.a.b.access.key",
            "bucket",
            "fs.s3a.bucket.a.b.secret.key",
            "bucket-secret",
            Variables.ACCESS_KEY_ID,
            "variable",
            Variables.SECRET_ACCESS_KEY,
            "variable-secret",
            Variables.SESSION_TOKEN,
            "token");
    assertThat(listCredentials(settings, "a.b")).containsExactly("bucket", "bucket-secret", "");
    assertThat(listCredentials(settings, "a"))
        .containsExactly("variable", "variable-secret", "token");
    assertThat(listCredentials(S3aSettings.prioritizeSettings(settings, "a"), "a"))
        .containsExactly("global", "global-secret", "");
  }

  @Test
  void usesKeysAndRoleOnlyIfTheirProvidersAreListed() {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                "fs.s3a.access.key",
                "key",
                "fs.s3a.assumed.role.arn",
                "role",
                "fs.s3a.aws.credentials.provider",
                "org.apache.hadoop.fs.s3a.auth.IAMInstanceCredentialsProvider"));
    assertThat(S3aSettings.translateSettings(settings, "lake"))
        .doesNotContainKeys(Variables.ACCESS_KEY_ID, Variables.ROLE_ARN);
    settings.put(
        "fs.s3a.aws.credentials.provider",
        "org.apache.hadoop.fs.s3a.auth.AssumedRoleCredentialProvider");
    assertThat(S3aSettings.translateSettings(settings, "lake"))
        .containsEntry(Variables.ACCESS_KEY_ID, "key")
        .containsEntry(Variables.ROLE_ARN, "role");
  }

  @Test
  void refusesToReplaceFileSystemWithCustomCredentialsProvider() {
    assertThatThrownBy(
            () ->
                S3aSettings.prioritizeSettings(
                    Map.of("fs.s3a.aws.credentials.provider", "com.example.Vault"), "lake"))
        .hasMessageContaining("com.example.Vault");
  }

  private static Stream<String> listCredentials(Map<String, String> settings, String bucket) {
    return Stream.of(Variables.ACCESS_KEY_ID, Variables.SECRET_ACCESS_KEY, Variables.SESSION_TOKEN)
        .map(S3aSettings.translateSettings(settings, bucket)::get);
  }
}
