package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;

class AmazonAddressTest {
  /** Opens no connection, and throws an exception whose message is the request's address. */
  private static final class OfflineHttpClient implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      throw new UnsupportedOperationException(request.httpRequest().getUri().toString());
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({
    "eu-west-1,bucket,https://bucket.s3.eu-west-1.amazonaws.com",
    "eu-west-1,a.b,https://s3.eu-west-1.amazonaws.com/a.b",
    "us-east-1,Legacy_Name,https://s3.us-east-1.amazonaws.com/Legacy_Name",
    "cn-north-1,bucket,https://bucket.s3.cn-north-1.amazonaws.com.cn"
  })
  void computesAddressWithoutSendingRequest(String region, String bucket, String expected) {
    S3Settings settings = S3Settings.fromEnvironment(Map.of(Variables.REGION, region));
    try (S3Client client =
        ClientOptions.parseSettings(settings, /* usesAccessPoint= */ false)
            .createClient(
                settings, new OfflineHttpClient(), AnonymousCredentialsProvider.create())) {
      assertThatThrownBy(() -> client.headObject(request -> request.bucket(bucket).key("key")))
          .hasMessage(expected + "/key");
    }
  }
}
