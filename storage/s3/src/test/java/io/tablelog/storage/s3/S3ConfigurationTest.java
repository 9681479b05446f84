package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.s3.MockService.Request;
import io.tablelog.storage.s3.MockService.Response;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the requests that each setting produces. */
class S3ConfigurationTest {
  private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";

  @AutoClose private final MockService service;
  @AutoClose private final MockService proxy;

  S3ConfigurationTest() throws IOException {
    service = new MockService();
    proxy = new MockService();
  }

  @Test
  void satisfiesPolicyThatRequiresEncryptionHeaders(@TempDir Path directory) throws IOException {
    service.setScript(S3ConfigurationTest::enforceEncryption);
    try (ObjectStore store = service.openStore(Map.of())) {
      assertThatThrownBy(store.putObject("key", new byte[1])::join)
          .hasMessageContaining("AccessDenied");
    }
    try (ObjectStore store =
        service.openStore(
            Map.of(
                "fs.s3a.encryption.algorithm",
                "SSE-KMS",
                "fs.s3a.encryption.key",
                "alias/lake",
                "fs.s3a.encryption.context",
                "team=a\"b"))) {
      assertThat(store.createIfAbsent("key", new byte[1]).join()).isEqualTo(CreateResult.CREATED);
      assertThat(store.replaceIfMatch("key", new byte[1], "etag").join()).isTrue();
      store.uploadFile("key", Files.write(directory.resolve("source"), new byte[9 << 20])).join();
    }
    assertThat(
            Base64.getDecoder()
                .decode(service.getRequests().get(1).getHeader(ENCRYPTION_HEADER + "-context")))
        .asString(UTF_8)
        .isEqualTo("{\"team\":\"a\\\"b\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLELOG_S3_ENCRYPTION,sse-s3,x-amz-server-side-encryption,AES256",
    "fs.s3a.server-side-encryption-algorithm,AES256,x-amz-server-side-encryption,AES256",
    "fs.s3a.bucket.bucket.encryption.algorithm,DSSE-KMS,x-amz-server-side-encryption,aws:kms:dsse",
    "fs.s3a.bucket.other.encryption.algorithm,DSSE-KMS,x-amz-server-side-encryption,''",
    "TABLELOG_S3_REQUESTER_PAYS,true,x-amz-request-payer,requester",
    "fs.s3a.requester.pays.enabled,true,x-amz-request-payer,requester",
    "fs.s3a.acl.default,BucketOwnerFullControl,x-amz-acl,bucket-owner-full-control",
    "fs.s3a.create.checksum.algorithm,CRC32_C,x-amz-checksum-crc32c,Un1TUQ==",
    "AWS_REQUEST_CHECKSUM_CALCULATION,'',x-amz-checksum-crc32,0gLvjQ==",
    "AWS_REQUEST_CHECKSUM_CALCULATION,when_required,x-amz-checksum-crc32,''"
  })
  void sendsHeaderOfSetting(String name, String value, String header, String expectedValue) {
    writeObject(Map.of(name, value));
    assertThat(service.getRequests().get(0).getHeader(header)).isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @CsvSource({
    "TABLELOG_S3_ENCRYPTION,kms,SSE-KMS",
    "TABLELOG_S3_KMS_KEY_ID,key,TABLELOG_S3_ENCRYPTION",
    "TABLELOG_S3_CHECKSUM,md4,CRC32C",
    "TABLELOG_S3_REQUESTER_PAYS,yes,true",
    "TABLELOG_S3_ACCESS_POINTS,bucket,BUCKET=arn",
    "AWS_REQUEST_CHECKSUM_CALCULATION,never,WHEN_REQUIRED",
    "HTTP_PROXY,http://user:secret @127.0.0.1,proxy",
    "fs.s3a.encryption.algorithm,SSE-C,not supported"
  })
  void rejectsInvalidSetting(String name, String value, String expectedText) {
    assertThatThrownBy(() -> service.openStore(Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("secret");
  }

  @Test
  void rejectsContentThatDoesNotMatchItsChecksum() {
    service.setScript(
        request -> new Response(200, "damaged", Map.of("x-amz-checksum-crc32", "0gLvjQ==")));
    try (ObjectStore store = service.openStore(Map.of())) {
      assertThatThrownBy(store.getObject("key")::join)
          .hasMessageContaining("checksum")
          .cause()
          .matches(cause -> ((StorageException) cause).isRetryable());
    }
  }

  @Test
  void authenticatesToProxy() {
    String expected =
        "Basic " + Base64.getEncoder().encodeToString("user:p@ss word".getBytes(UTF_8));
    proxy.setScript(
        request ->
            request.getHeader("Proxy-Authorization").equals(expected)
                ? Response.createSuccess("")
                : new Response(407, "", Map.of("Proxy-Authenticate", "Basic realm=\"proxy\"")));
    writeObject(
        Map.of(
            "fs.s3a.proxy.host",
            "127.0.0.1",
            "fs.s3a.proxy.port",
            Integer.toString(URI.create(proxy.getEndpoint()).getPort()),
            "fs.s3a.proxy.username",
            "user",
            "fs.s3a.proxy.password",
            "p@ss word"));
    assertThat(proxy.getRequests())
        .last()
        .extracting(Request::uri)
        .hasToString(service.getEndpoint() + "/bucket/key");
    assertThat(service.getRequests()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'.example.invalid, 127.0.0.1',0", "*,0", "27.0.0.1,1"})
  void bypassesProxyForListedHosts(String hosts, int expectedProxyRequestCount) {
    writeObject(Map.of("HTTP_PROXY", proxy.getEndpoint(), "NO_PROXY", hosts));
    assertThat(proxy.getRequests()).hasSize(expectedProxyRequestCount);
  }

  /** The mock proxy receives the request, so the host name is never resolved. */
  @Test
  void addressesAccessPointAndSignsForItsRegion() {
    writeObject(
        Map.of(
            "HTTP_PROXY",
            proxy.getEndpoint(),
            Variables.ENDPOINT,
            "http://s3.example.invalid",
            "fs.s3a.bucket.bucket.accesspoint.arn",
            "arn:aws:s3:us-west-2:123456789012:accesspoint/lake"));
    Request request = proxy.getRequests().get(0);
    assertThat(request.uri()).hasToString("http://lake-123456789012.s3.example.invalid/key");
    assertThat(request.getHeader("Authorization")).contains("/us-west-2/s3/");
  }

  @Test
  void resendsCreateThatWasRejectedForClockSkew() {
    service.setScript(
        request ->
            service.getRequests().size() == 1
                ? Response.createError(403, "RequestTimeTooSkewed")
                : Response.createSuccess(""));
    writeObject(Map.of());
    assertThat(service.getRequests()).hasSize(2);
  }

  private void writeObject(Map<String, String> variables) {
    try (ObjectStore store = service.openStore(variables)) {
      assertThat(store.createIfAbsent("key", new byte[1]).join()).isEqualTo(CreateResult.CREATED);
    }
  }

  /** As in S3, the requests of an upload that has begun need no encryption headers. */
  private static Response enforceEncryption(Request request) {
    boolean continuesUpload = request.uri().toString().contains("uploadId");
    boolean isEncrypted =
        request.getHeader(ENCRYPTION_HEADER).equals("aws:kms")
            && request.getHeader(ENCRYPTION_HEADER + "-aws-kms-key-id").equals("alias/lake");
    if (!continuesUpload && !isEncrypted) {
      return Response.createError(403, "AccessDenied");
    }
    return Response.createSuccess(
        request.method().equals("POST")
            ? "<Result><UploadId>1</UploadId><ETag>etag</ETag></Result>"
            : "");
  }
}
