package io.tablelog.flink.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileSystemSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "presto.s3.sse.enabled, true, encryption.algorithm, SSE-KMS",
    "s3.sse.kms-key-id, key, encryption.key, key",
    "s3.kms-key-id, key, encryption.algorithm, CSE-KMS",
    "s3.encryption-materials-provider, com.example.Keys, encryption.algorithm, CSE-CUSTOM",
    "presto.s3.credentials-provider, com.example.Vault, aws.credentials.provider, com.example.Vault",
    "s3.sse.kms.key-id, key, encryption.key, key",
    "s3.region, eu-west-1, endpoint.region, eu-west-1",
    "s3.assume-role.arn, role, assumed.role.arn, role",
    "s3.assume-role.arn, role, aws.credentials.provider, AssumedRoleCredentialProvider",
    "s3.assume-role.external-id, id, assumed.role.external.id, id",
    "s3.assume-role.session-name, name, assumed.role.session.name, name",
    "s3.iam-role, role, assumed.role.arn, role",
    "s3.iam-role, role, aws.credentials.provider, AssumedRoleCredentialProvider",
    "s3.delegation.token.binding, com.example.Binding, delegation.token.binding, com.example.Binding",
    "fs.s3a.security.credential.provider.path, jceks://file/a, security.credential.provider.path, jceks://file/a"
  })
  void translatesSetting(String key, String value, String expectedOption, String expectedValue) {
    Configuration configuration = Configuration.fromMap(Map.of(key, value, "s3.sse.type", "KMS"));
    assertThat(FileSystemSettings.readS3aSettings(configuration))
        .containsEntry("fs.s3a." + expectedOption, expectedValue);
  }

  @ParameterizedTest
  @CsvSource({
    "sse-kms, SSE-KMS",
    "aws:kms, SSE-KMS",
    "SSE-S3, SSE-S3",
    "AES256, SSE-S3",
    "none,",
    "KMS,"
  })
  void translatesTheEncryptionTypeOfTheNativeFileSystem(String type, String expectedAlgorithm) {
    Configuration configuration = Configuration.fromMap(Map.of("s3.sse.type", type));
    assertThat(FileSystemSettings.readS3aSettings(configuration).get("fs.s3a.encryption.algorithm"))
        .isEqualTo(expectedAlgorithm);
  }
}
