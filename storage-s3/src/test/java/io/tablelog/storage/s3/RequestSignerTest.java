package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Compares signatures with those of the AWS SDK. No request is sent. */
class RequestSignerTest {
  private static final String REGION = "eu-west-1";
  private static final List<URI> BUCKET_URIS =
      List.of(
          URI.create("https://bucket.example.test"),
          URI.create("https://example.test:443/bucket"),
          URI.create("http://example.test:9000/base/bucket"),
          URI.create("http://[::1]:9000/bucket"));
  private static final List<AwsCredentialsIdentity> CREDENTIALS =
      List.of(
          AwsBasicCredentials.create("id", "secret"),
          AwsBasicCredentials.create("id\n", " rotated/secret+\n"),
          AwsSessionCredentials.create("id", "secret", "token=="),
          AnonymousCredentialsProvider.create().resolveCredentials());
  private static final List<Instant> TIMES =
      List.of(Instant.parse("2027-01-02T23:59:59.900Z"), Instant.parse("2027-01-03T00:00:00Z"));

  private final RequestSigner signer = new RequestSigner(REGION);

  @ParameterizedTest
  @ValueSource(strings = {"", "log/0001", "a b+c*~%2F&=?#;:@!$'(),", "día/日本/\uD83D\uDE00"})
  void matchesSdkSigner(String text) {
    Map<String, String> listing = Map.of("prefix", text, "list-type", "2", "uploads", "");
    for (URI bucketUri : BUCKET_URIS) {
      for (AwsCredentialsIdentity credentials : CREDENTIALS) {
        for (Instant time : TIMES) {
          for (Map<String, String> parameters : List.of(Map.<String, String>of(), listing)) {
            for (S3Request request :
                List.of(
                    new S3Request(SdkHttpMethod.GET, text).addHeader("Range", "bytes=0-9"),
                    new S3Request(SdkHttpMethod.PUT, text, text.getBytes(UTF_8))
                        .addHeader("If-None-Match", "*"))) {
              parameters.forEach(request::addParameter);
              assertThat(signer.signRequest(request, bucketUri, credentials, time))
                  .containsAllEntriesOf(
                      signWithSdk(request, parameters, bucketUri, credentials, time));
            }
          }
        }
      }
    }
  }

  private static Map<String, String> signWithSdk(
      S3Request request,
      Map<String, String> parameters,
      URI bucketUri,
      AwsCredentialsIdentity credentials,
      Instant time) {
    SdkHttpRequest.Builder http =
        SdkHttpRequest.builder()
            .method(request.method())
            .uri(bucketUri)
            .encodedPath(
                bucketUri.getRawPath() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(request.key()));
    request.headers().forEach(http::putHeader);
    parameters.forEach(http::putRawQueryParameter);
    SignRequest<AwsCredentialsIdentity> unsigned =
        SignRequest.builder(credentials)
            .request(http.build())
            .payload(() -> new ByteArrayInputStream(request.body()))
            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
            .putProperty(AwsV4HttpSigner.REGION_NAME, REGION)
            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
            .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC))
            .build();
    Map<String, String> headers = new TreeMap<>();
    AwsV4HttpSigner.create()
        .sign(unsigned)
        .request()
        .forEachHeader((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.get(0)));
    if (credentials.accessKeyId() == null) {
      // Only a signature needs the hash.
      headers.remove("x-amz-content-sha256");
    } else {
      assertThat(headers).containsKey("authorization");
    }
    return headers;
  }
}
