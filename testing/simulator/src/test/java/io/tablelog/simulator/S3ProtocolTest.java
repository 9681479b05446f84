package io.tablelog.simulator;

import static io.tablelog.simulator.S3TestClient.BUCKET;
import static io.tablelog.simulator.S3TestClient.createRandomBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.tablelog.simulator.S3TestClient.Result;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs on two replica groups and a node outside both, and reads through another node than it
 * writes.
 */
class S3ProtocolTest {
  private static final int PART_BYTES = 5 << 20;
  private static InProcessCluster cluster;
  private static S3TestClient writer;
  private static S3TestClient reader;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startCluster(7, directory, LatencyProfile.NONE, BUCKET);
    writer = new S3TestClient(cluster.getEndpoints().get(0));
    reader = new S3TestClient(cluster.getEndpoints().get(6));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 262_144, 262_145, 524_288, 524_289, 5_000_001})
  void returnsStoredContent(int size) {
    byte[] content = createRandomBytes(size);
    Result put = writer.putBytes("content/" + size, content, "x-amz-meta-owner", "test");

    Result get = reader.getObject("content/" + size);
    Result head = reader.sendRequest("HEAD", "content/" + size, "");

    assertThat(get.body()).isEqualTo(content);
    assertThat(get.getHeader("ETag")).isEqualTo(put.getHeader("ETag"));
    assertThat(get.getHeader("x-amz-meta-owner")).isEqualTo("test");
    assertThat(head.getHeader("Content-Length")).isEqualTo(String.valueOf(size));
    assertThat(head.getHeader("Last-Modified")).endsWith("GMT");
  }

  @ParameterizedTest
  @CsvSource({
    "100,bytes=10-19,10,20",
    "100,bytes=90-500,90,100",
    "100,bytes=-7,93,100",
    "900000,bytes=262100-600000,262100,600001",
    "900000,bytes=524288-,524288,900000"
  })
  void returnsRequestedRange(int size, String range, int start, int end) {
    byte[] content = createRandomBytes(size);
    writer.putBytes("range", content);

    Result result = reader.getObject("range", "Range", range);

    assertThat(result.status()).isEqualTo(206);
    assertThat(result.body()).isEqualTo(Arrays.copyOfRange(content, start, end));
    assertThat(reader.getObject("range", "Range", "bytes=" + size + "-").status()).isEqualTo(416);
  }

  @Test
  void enforcesPreconditions() {
    String etag = writer.createObject("conditional", "first").getHeader("ETag");

    assertThat(reader.createObject("conditional", "second").status()).isEqualTo(412);
    assertThat(reader.putObject("conditional", "x", "If-Match", "\"0\"").status()).isEqualTo(412);
    assertThat(reader.getObject("conditional", "If-None-Match", etag).status()).isEqualTo(304);
    assertThat(reader.putObject("conditional", "third", "If-Match", etag).status()).isEqualTo(200);
    assertThat(writer.sendRequest("DELETE", "conditional", "", "If-Match", etag).status())
        .isEqualTo(412);
    assertThat(writer.deleteObject("conditional").status()).isEqualTo(204);
    assertThat(reader.getObject("conditional").getErrorCode()).isEqualTo("404 NoSuchKey");
    assertThat(reader.putObject("conditional", "x", "If-Match", etag).status()).isEqualTo(404);
    assertThat(reader.createObject("conditional", "fourth").status()).isEqualTo(200);
  }

  @Test
  void letsExactlyOneConcurrentCreateWin() throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(14);
    for (int round = 0; round < 40; round++) {
      String key = "race/" + round;
      List<Callable<Integer>> creates = new ArrayList<>();
      for (int index = 0; index < 14; index++) {
        S3TestClient client = new S3TestClient(cluster.getEndpoints().get(index % 7));
        String body = String.valueOf(index);
        creates.add(() -> client.createObject(key, body).status());
      }
      List<Integer> statuses = new ArrayList<>();
      for (Future<Integer> status : executor.invokeAll(creates)) {
        statuses.add(status.get());
      }

      assertThat(statuses).containsOnly(200, 412).containsOnlyOnce(200);
      assertThat(reader.getObject(key).getText()).isEqualTo(String.valueOf(statuses.indexOf(200)));
    }
    executor.shutdown();
  }

  @Test
  void listsKeysOfAllGroupsInByteOrder() throws IOException {
    List<String> keys =
        IntStream.range(0, 2500)
            .mapToObj(index -> "list/%d/%04d".formatted(index / 1000, index))
            .toList();
    cluster.getAdmin().createEmptyObjects(BUCKET, keys);
    cluster
        .getAdmin()
        .createEmptyObjects(
            BUCKET, List.of("list/\uD83D\uDE00", "list/\uFF21", "list/a b+c", "list/d/x"));
    writer.deleteObject("list/d/x");

    assertThat(reader.listAllPages("prefix=list/0/")).isEqualTo(keys.subList(0, 1000));
    assertThat(reader.listAllPages("prefix=list/&start-after=list/0/0499"))
        .startsWith(keys.subList(500, 2500).toArray(String[]::new));
    assertThat(reader.listAllPages("prefix=list/&delimiter=/&max-keys=1&encoding-type=url"))
        .containsExactly(
            "list/0/",
            "list/1/",
            "list/2/",
            "list/a%20b%2Bc",
            "list/%EF%BC%A1",
            "list/%F0%9F%98%80");
  }

  @Test
  void deletesListedKeys() {
    writer.putObject("batch/a%26b", "x");
    String xml =
        "<Delete><Object><Key>batch/a&amp;b</Key></Object><Object><Key>batch/absent</Key></Object></Delete>";

    Result result = reader.sendRequest("POST", "?delete", xml);

    assertThat(result.findElements("Key")).containsExactly("batch/a&amp;b", "batch/absent");
    assertThat(writer.listAllPages("prefix=batch/")).isEmpty();
  }

  @Test
  void deletesOverlappingBatchesConcurrently() throws IOException {
    List<String> keys = IntStream.range(0, 2000).mapToObj(index -> "overlap/" + index).toList();
    cluster.getAdmin().createEmptyObjects(BUCKET, keys);

    List<Result> results =
        IntStream.range(0, 3)
            .parallel()
            .mapToObj(
                index ->
                    new S3TestClient(cluster.getEndpoints().get(index))
                        .deleteObjects(keys.subList(500 * index, 500 * index + 1000)))
            .toList();

    assertThat(results).extracting(Result::getErrorCode).containsOnly("200 ");
    assertThat(cluster.getAdmin().listDeletions(BUCKET, "overlap/")).containsOnlyKeys(keys);
    assertThat(reader.listAllPages("prefix=overlap/")).isEmpty();
  }

  @Test
  void assemblesMultipartUploadOnce() {
    byte[] first = createRandomBytes(PART_BYTES + 3);
    String target = "multipart?uploadId=" + createUpload("multipart");
    writer.putObject("copy-source", "0123456789");
    String firstEtag = writer.putBytes(target + "&partNumber=1", first).getHeader("ETag");
    String secondEtag =
        reader
            .putObject(
                target + "&partNumber=2",
                "",
                "x-amz-copy-source",
                BUCKET + "/copy-source",
                "x-amz-copy-source-range",
                "bytes=2-4")
            .findElements("ETag")
            .get(0);
    String completion = formatCompletion(firstEtag, secondEtag);

    assertThat(reader.sendRequest("POST", target, formatCompletion(secondEtag)).getErrorCode())
        .isEqualTo("400 InvalidPart");
    assertThat(reader.sendRequest("POST", target, completion).status()).isEqualTo(200);
    assertThat(writer.getObject("multipart").body())
        .isEqualTo(Bytes.concat(first, "234".getBytes(UTF_8)));

    writer.deleteObject("multipart");
    assertThat(writer.sendRequest("POST", target, completion).status()).isEqualTo(200);
    assertThat(writer.getObject("multipart").status()).isEqualTo(404);
  }

  @Test
  void givesAMultipartObjectTheTimeOfItsInitiation() {
    String target = "dated?uploadId=" + createUpload("dated");
    Instant afterInitiation = Instant.now();
    String completion =
        formatCompletion(writer.putObject(target + "&partNumber=1", "part").getHeader("ETag"));

    writer.sendRequest("POST", target, completion);

    assertThat(reader.getObject("?list-type=2&prefix=dated").findElements("LastModified"))
        .map(Instant::parse)
        .singleElement()
        .matches(time -> !time.isAfter(afterInitiation));
  }

  @Test
  void checksConditionWhenUploadCompletes() {
    String target = "guarded?uploadId=" + createUpload("guarded");
    String completion =
        formatCompletion(writer.putObject(target + "&partNumber=1", "part").getHeader("ETag"));
    writer.putObject("guarded", "existing");

    assertThat(writer.sendRequest("POST", target, completion, "If-None-Match", "*").status())
        .isEqualTo(412);
    assertThat(writer.deleteObject(target).status()).isEqualTo(204);
    assertThat(writer.sendRequest("POST", target, completion).getErrorCode())
        .isEqualTo("404 NoSuchUpload");
    assertThat(reader.getObject("guarded").getText()).isEqualTo("existing");
  }

  @Test
  void copiesChunkedObject() {
    byte[] content = createRandomBytes(3_000_000);
    writer.putBytes("large%20source", content);

    writer.putObject("large-copy", "", "x-amz-copy-source", "/" + BUCKET + "/large%20source");

    assertThat(reader.getObject("large-copy").body()).isEqualTo(content);
  }

  /** The expected values are the standard check values for the input "123456789". */
  @ParameterizedTest
  @CsvSource({
    "crc32,y/Q5Jg==",
    "crc32c,4waSgw==",
    "crc64nvme,rosUhgp5mIg=",
    "sha1,98O8HYCOBHMq32eZZczDTKeuNEE="
  })
  void verifiesChecksumInAwsChunkedTrailer(String algorithm, String checksum) {
    String header = "x-amz-checksum-" + algorithm;
    String[] headers = {
      "x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
      "x-amz-decoded-content-length", "9",
      "x-amz-trailer", header
    };
    String body =
        "4;chunk-signature=a\r\n1234\r\n5;chunk-signature=b\r\n56789\r\n0;chunk-signature=c\r\n%s:%s\r\n\r\n"
            .formatted(header, checksum);

    assertThat(writer.putObject("chunked", body, headers).status()).isEqualTo(200);
    assertThat(writer.putObject("chunked", body.replace("1234", "4321"), headers).getErrorCode())
        .isEqualTo("400 BadDigest");
    assertThat(writer.putObject("chunked", body.substring(0, 30), headers).getErrorCode())
        .isEqualTo("400 IncompleteBody");
    Result result = reader.getObject("chunked", "x-amz-checksum-mode", "ENABLED");
    assertThat(result.getText()).isEqualTo("123456789");
    assertThat(result.getHeader(header)).isEqualTo(checksum);
  }

  @Test
  void refusesBadRequestsWithoutChangingObject() {
    writer.putObject("intact", "original");

    assertThat(writer.putObject("intact?tagging", "<Tagging/>").getErrorCode())
        .isEqualTo("501 NotImplemented");
    assertThat(
            writer
                .putObject("intact", "x", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==")
                .getErrorCode())
        .isEqualTo("400 BadDigest");
    assertThat(writer.putObject("%FF", "x").getErrorCode()).isEqualTo("400 InvalidURI");
    assertThat(writer.putObject("k".repeat(1025), "x").getErrorCode())
        .isEqualTo("400 KeyTooLongError");
    assertThat(writer.sendRequest("POST", "?delete", "<Delete>").getErrorCode())
        .isEqualTo("400 MalformedXML");
    assertThat(reader.getObject("intact").getText()).isEqualTo("original");
  }

  @Test
  void createsAndDeletesBuckets() {
    byte[] empty = new byte[0];
    assertThat(writer.sendToPath("GET", "/other/key", empty).getErrorCode())
        .isEqualTo("404 NoSuchBucket");
    assertThat(writer.sendToPath("PUT", "/other", empty).status()).isEqualTo(200);
    assertThat(reader.sendToPath("PUT", "/other/key", empty).status()).isEqualTo(200);
    assertThat(reader.sendToPath("GET", "/", empty).findElements("Name"))
        .containsExactly("other", BUCKET);
    assertThat(writer.sendToPath("DELETE", "/other", empty).getErrorCode())
        .isEqualTo("409 BucketNotEmpty");
    assertThat(writer.sendToPath("DELETE", "/other/key", empty).status()).isEqualTo(204);
    assertThat(writer.sendToPath("DELETE", "/other", empty).status()).isEqualTo(204);
    assertThat(reader.sendToPath("HEAD", "/other", empty).status()).isEqualTo(404);
  }

  private static String createUpload(String key) {
    return writer.sendRequest("POST", key + "?uploads", "").findElements("UploadId").get(0);
  }

  private static String formatCompletion(String... etags) {
    return IntStream.range(0, etags.length)
        .mapToObj(
            index ->
                "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
                    .formatted(index + 1, etags[index]))
        .collect(Collectors.joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>"));
  }
}
