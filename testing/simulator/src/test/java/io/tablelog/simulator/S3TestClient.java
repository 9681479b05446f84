package io.tablelog.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Sends raw S3 requests to one node, without retries. */
public record S3TestClient(URI endpoint, Duration timeout) {
  public static final String BUCKET = "test-bucket";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public record Result(int status, HttpHeaders headers, byte[] body) {
    public String getText() {
      return new String(body, UTF_8);
    }

    public String getHeader(String name) {
      return headers.firstValue(name).orElse(null);
    }

    public List<String> findElements(String name) {
      return Pattern.compile("<%s>(.*?)</%s>".formatted(name, name))
          .matcher(getText())
          .results()
          .map(match -> match.group(1))
          .toList();
    }

    public String getErrorCode() {
      return status + " " + String.join(",", findElements("Code"));
    }
  }

  public S3TestClient(URI endpoint) {
    this(endpoint, Duration.ofSeconds(60));
  }

  public Result sendToPath(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(endpoint + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(timeout);
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      HttpResponse<byte[]> response =
          CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      return new Result(response.statusCode(), response.headers(), response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public Result sendRequest(String method, String key, String body, String... headers) {
    return sendToPath(method, "/" + BUCKET + "/" + key, body.getBytes(UTF_8), headers);
  }

  public Result getObject(String key, String... headers) {
    return sendRequest("GET", key, "", headers);
  }

  public Result putObject(String key, String body, String... headers) {
    return sendRequest("PUT", key, body, headers);
  }

  public Result putBytes(String key, byte[] body, String... headers) {
    return sendToPath("PUT", "/" + BUCKET + "/" + key, body, headers);
  }

  public Result createObject(String key, String body) {
    return putObject(key, body, "If-None-Match", "*");
  }

  public Result deleteObject(String key) {
    return sendRequest("DELETE", key, "");
  }

  /** Sends DeleteObjects for keys that need no XML escaping. */
  public Result deleteObjects(List<String> keys) {
    String objects =
        keys.stream()
            .map(key -> "<Object><Key>" + key + "</Key></Object>")
            .collect(Collectors.joining());
    return sendRequest("POST", "?delete", "<Delete><Quiet>true</Quiet>" + objects + "</Delete>");
  }

  /** Returns the keys and common prefixes of all pages of a version 2 listing. */
  public List<String> listAllPages(String query) {
    List<String> names = new ArrayList<>();
    for (String token = ""; token != null; ) {
      Result page = getObject("?list-type=2&" + query + "&continuation-token=" + token);
      assertThat(page.status()).as(page.getText()).isEqualTo(200);
      names.addAll(page.findElements("Key"));
      page.findElements("Prefix").stream().skip(1).forEach(names::add);
      token = Iterables.getOnlyElement(page.findElements("NextContinuationToken"), null);
    }
    return names;
  }

  public static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
