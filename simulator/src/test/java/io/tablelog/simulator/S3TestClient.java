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

/** Sends raw S3 requests to one node, without retries. */
record S3TestClient(URI endpoint, Duration timeout) {
  static final String BUCKET = "test-bucket";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Result(int status, HttpHeaders headers, byte[] body) {
    String getText() {
      return new String(body, UTF_8);
    }

    String getHeader(String name) {
      return headers.firstValue(name).orElse(null);
    }

    List<String> findElements(String name) {
      return Pattern.compile("<%s>(.*?)</%s>".formatted(name, name))
          .matcher(getText())
          .results()
          .map(match -> match.group(1))
          .toList();
    }

    String getErrorCode() {
      return status + " " + String.join(",", findElements("Code"));
    }
  }

  S3TestClient(URI endpoint) {
    this(endpoint, Duration.ofSeconds(60));
  }

  Result sendToPath(String method, String path, byte[] body, String... headers) {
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

  Result sendRequest(String method, String key, String body, String... headers) {
    return sendToPath(method, "/" + BUCKET + "/" + key, body.getBytes(UTF_8), headers);
  }

  Result getObject(String key, String... headers) {
    return sendRequest("GET", key, "", headers);
  }

  Result putObject(String key, String body, String... headers) {
    return sendRequest("PUT", key, body, headers);
  }

  Result putBytes(String key, byte[] body, String... headers) {
    return sendToPath("PUT", "/" + BUCKET + "/" + key, body, headers);
  }

  Result createObject(String key, String body) {
    return putObject(key, body, "If-None-Match", "*");
  }

  Result deleteObject(String key) {
    return sendRequest("DELETE", key, "");
  }

  /** Returns the keys and common prefixes of all pages of a version 2 listing. */
  List<String> listAllPages(String query) {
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

  static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
