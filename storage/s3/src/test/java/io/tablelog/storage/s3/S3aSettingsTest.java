package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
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

  @ParameterizedTest
  @CsvSource({
    "fs.s3a.endpoint, TABLELOG_S3_PATH_STYLE, true, true",
    "fs.s3a.endpoint, fs.s3a.path.style.access, true, true",
    "fs.s3a.endpoint, fs.s3a.other, true, false",
    "fs.s3a.bucket.lake.endpoint, TABLELOG_S3_PATH_STYLE, true, true",
    "AWS_ENDPOINT_URL, fs.s3a.bucket.lake.path.style.access, false, false",
    "AWS_ENDPOINT_URL, fs.s3a.path.style.access, false,"
  })
  void selectsThePathStyleByItsOwnPriority(
      String endpointSetting, String styleSetting, String style, String expectedStyle) {
    Map<String, String> settings =
        Map.of(endpointSetting, "http://store.invalid", styleSetting, style);

    assertThat(S3aSettings.translateSettings(settings, "lake").get(Variables.PATH_STYLE))
        .isEqualTo(expectedStyle);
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

  @ParameterizedTest
  @CsvSource({
    "aws.credentials.provider, com.example.Vault, TABLELOG_S3_CREDENTIAL_SOURCES",
    "aws.credentials.provider.mapping, a=b, TABLELOG_S3_CREDENTIAL_SOURCES",
    "delegation.token.binding, com.example.Binding, TABLELOG_S3_CREDENTIAL_SOURCES",
    "security.credential.provider.path, jceks://file/a, TABLELOG_S3_CREDENTIAL_SOURCES",
    "access.grants.enabled, true, TABLELOG_S3_CREDENTIAL_SOURCES",
    "http.signer.enabled, true, TABLELOG_S3_CREDENTIAL_SOURCES",
    "s3.signing-algorithm, Custom, TABLELOG_S3_CREDENTIAL_SOURCES",
    "s3.client.factory.impl, com.example.Factory, TABLELOG_S3_CREDENTIAL_SOURCES",
    "encryption.algorithm, CSE-KMS, TABLELOG_S3_ENCRYPTION",
    "endpoint.fips, true, AWS_ENDPOINT_URL_S3",
    "proxy.domain, company, HTTPS_PROXY"
  })
  void refusesUnsupportedOptionUnlessVariableOverridesIt(
      String option, String value, String variable) {
    Map<String, String> settings =
        S3aSettings.selectSettings(Map.of(option, value, "proxy.host", "proxy.invalid"));
    assertThatThrownBy(() -> S3aSettings.translateSettings(settings, "lake"))
        .hasMessageContainingAll("fs.s3a." + option + "=" + value, variable);
    settings.put(variable, "override");
    assertThat(S3aSettings.translateSettings(settings, "lake")).containsEntry(variable, "override");
    assertThatThrownBy(
            () ->
                S3aSettings.translateSettings(
                    S3aSettings.prioritizeSettings(settings, "lake"), "lake"))
        .hasMessageContaining("fs.s3a.bucket.lake." + option + "=" + value);
  }

  @ParameterizedTest
  @CsvSource({
    "access.key, key, fs.s3a.secret.key",
    "secret.key, secret, fs.s3a.access.key",
    "accesspoint.required, true, fs.s3a.bucket.lake.accesspoint.arn",
    "aws.credentials.provider, org.apache.hadoop.fs.s3a.auth.AssumedRoleCredentialProvider, fs.s3a.assumed.role.arn",
    "aws.credentials.provider, org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider, [keys]"
  })
  void refusesIncompleteSettings(String option, String value, String expectedMessage) {
    assertThatThrownBy(() -> selectSource(option, value)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.hadoop.fs.s3a.auth.IAMInstanceCredentialsProvider, the instance role",
    "com.amazonaws.auth.DefaultAWSCredentialsProviderChain, the web identity role pod"
  })
  void usesOnlyTheSourcesOfTheListedProviders(String provider, String expectedName) {
    assertThat(selectSource("aws.credentials.provider", provider).getName())
        .isEqualTo(expectedName);
  }

  @ParameterizedTest
  @CsvSource({
    "fs.s3a.encryption.algorithm, TABLELOG_S3_KMS_KEY_ID",
    "TABLELOG_S3_ENCRYPTION, fs.s3a.bucket.lake.encryption.key"
  })
  void combinesAlgorithmAndKmsKeyOfDifferentSources(String algorithmSetting, String keySetting) {
    assertThat(
            S3aSettings.translateSettings(
                Map.of(algorithmSetting, "SSE-KMS", keySetting, "key"), "lake"))
        .containsEntry(Variables.ENCRYPTION, "SSE-KMS")
        .containsEntry(Variables.KMS_KEY_ID, "key");
  }

  @ParameterizedTest
  @CsvSource({
    "access.key, other, AWS_ACCESS_KEY_ID, key, true",
    "access.key, key, AWS_ACCESS_KEY_ID, key, false",
    "bucket.lake.access.key, other, AWS_ACCESS_KEY_ID, key, false",
    "aws.credentials.provider, com.amazonaws.auth.InstanceProfileCredentialsProvider, AWS_PROFILE, user, true",
    "encryption.algorithm, SSE-KMS, TABLELOG_S3_ENCRYPTION, NONE, true",
    "endpoint, http://a.invalid, AWS_ENDPOINT_URL, http://b.invalid, true",
    "endpoint, http://a.invalid, AWS_ENDPOINT_URL, http://a.invalid, false"
  })
  void findsVariableThatContradictsSetting(
      String option, String value, String variable, String variableValue, boolean isConflict) {
    Map<String, String> settings = Map.of("fs.s3a." + option, value, variable, variableValue);
    assertThat(
            S3aSettings.listConflictingVariables(
                settings, Map.of("fs.s3a." + option, value), "lake"))
        .isEqualTo(isConflict ? List.of(variable) : List.of());
  }

  @Test
  void neverUsesCustomerKeyAsKmsKey() {
    Map<String, String> settings =
        Map.of(
            "fs.s3a.encryption.algorithm",
            "SSE-C",
            "fs.s3a.encryption.key",
            "secret",
            Variables.ENCRYPTION,
            "SSE-KMS");
    assertThat(S3aSettings.translateSettings(settings, "lake"))
        .doesNotContainKey(Variables.KMS_KEY_ID);
  }

  /** Selects, without a request, the source of a process that also has a web identity. */
  private static CredentialSource selectSource(String option, String value) {
    Map<String, String> settings =
        Map.of(
            "fs.s3a." + option,
            value,
            Variables.REGION,
            "eu-west-1",
            "AWS_ROLE_ARN",
            "pod",
            "AWS_WEB_IDENTITY_TOKEN_FILE",
            "token");
    return CredentialSource.selectSource(
        S3Settings.fromEnvironment(S3aSettings.translateSettings(settings, "lake")),
        () -> {
          throw new AssertionError("Selecting a source needs no HTTP client");
        });
  }

  private static Stream<String> listCredentials(Map<String, String> settings, String bucket) {
    return Stream.of(Variables.ACCESS_KEY_ID, Variables.SECRET_ACCESS_KEY, Variables.SESSION_TOKEN)
        .map(S3aSettings.translateSettings(settings, bucket)::get);
  }
}
