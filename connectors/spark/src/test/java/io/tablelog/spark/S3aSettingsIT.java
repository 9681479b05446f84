package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.spark.session.DriverResources;
import io.tablelog.testing.MinioServer;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.alias.CredentialProvider;
import org.apache.hadoop.security.alias.CredentialProviderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Connects the shaded jar to MinIO with nothing but the cluster's S3A settings. */
@EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
class S3aSettingsIT extends SparkFixture {
  private static final String PREFIX = "fs.s3a.bucket." + MinioServer.BUCKET + ".";
  private static final String ENCRYPTION_POLICY =
      """
      {"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::*"},
        {"Effect": "Deny", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::*",
         "Condition": {"StringNotEquals": {"s3:x-amz-server-side-encryption": "AES256"}}}]}""";

  @Test
  void writesWithTheRoleEncryptionAndCredentialStoreOfHadoop() throws Exception {
    Configuration hadoop = spark.sparkContext().hadoopConfiguration();
    try (MinioServer minio = MinioServer.startServer(directory)) {
      Map.of(
              "endpoint",
              minio.getEndpoint().toString(),
              "endpoint.region",
              "us-east-1",
              "access.key",
              MinioServer.ACCESS_KEY_ID,
              "encryption.algorithm",
              "AES256",
              "aws.credentials.provider",
              "org.apache.hadoop.fs.s3a.auth.AssumedRoleCredentialProvider",
              "assumed.role.arn",
              "arn:aws:iam::123456789012:role/test",
              "assumed.role.sts.endpoint",
              minio.getEndpoint().toString(),
              "assumed.role.policy",
              ENCRYPTION_POLICY)
          .forEach((option, value) -> hadoop.set(PREFIX + option, value));
      hadoop.set(
          CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH,
          "localjceks://file" + directory.resolve("secrets.jceks"));
      CredentialProvider secrets = CredentialProviderFactory.getProviders(hadoop).get(0);
      secrets.createCredentialEntry(
          PREFIX + "secret.key", MinioServer.SECRET_ACCESS_KEY.toCharArray());
      secrets.flush();
      spark.conf().set("spark.sql.catalog.s3a", TablelogCatalog.class.getName());
      spark
          .conf()
          .set("spark.sql.catalog.s3a.warehouse", "s3a://" + MinioServer.BUCKET + "/warehouse");

      runSql(
          "CREATE TABLE s3a.default.t AS SELECT id FROM range(3)",
          "UPDATE s3a.default.t SET id = 10 WHERE id = 1");
      assertThat(queryRows("SELECT sum(id) FROM s3a.default.t")).containsExactly("12");
      checkSessionSettings();
      DriverResources.getCurrent().closeWarehouses();
    } finally {
      hadoop.unset(CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH);
      hadoop.getPropsWithPrefix(PREFIX).keySet().forEach(option -> hadoop.unset(PREFIX + option));
    }
  }

  /** Settings that change after the catalog's first use apply to the session's next statement. */
  private void checkSessionSettings() {
    String insert = "INSERT INTO s3a.default.t VALUES (100)";
    for (List<String> setting :
        List.of(
            List.of(PREFIX + "encryption.algorithm", "NONE", "AccessDenied"),
            List.of(
                "spark.hadoop." + PREFIX + "access.key", "unknown", "Cannot get S3 credentials"),
            List.of(
                PREFIX + "aws.credentials.provider", "com.example.Vault", "com.example.Vault"))) {
      spark.conf().set(setting.get(0), setting.get(1));
      assertThatThrownBy(() -> runSql(insert)).hasStackTraceContaining(setting.get(2));
      spark.conf().unset(setting.get(0));
    }
    String storeKey = CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH;
    spark.conf().set(storeKey, "");
    assertThatThrownBy(() -> runSql(insert)).hasStackTraceContaining("access key is incomplete");
    spark
        .conf()
        .set(
            PREFIX + "security.credential.provider.path",
            spark.sparkContext().hadoopConfiguration().get(storeKey));
    runSql(insert);
    assertThat(queryRows("SELECT sum(id) FROM s3a.default.t")).containsExactly("112");
  }
}
