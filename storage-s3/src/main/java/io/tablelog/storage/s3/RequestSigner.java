package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/**
 * Computes AWS Signature Version 4 for S3. The SDK's general signer, against which it is tested,
 * takes three times the CPU in a new process (journal/cold-start.md). Thread-safe.
 */
final class RequestSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final String EMPTY_BODY_HASH =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

  private record SigningKey(String secret, String scope, byte[] bytes) {}

  private final String region;
  private volatile @Nullable SigningKey cachedKey;

  RequestSigner(String region) {
    this.region = region;
  }

  /** Returns the headers of {@code request}, with the host and the signature. */
  Map<String, String> signRequest(
      S3Request request, URI bucketUri, AwsCredentialsIdentity credentials, Instant time) {
    SortedMap<String, String> headers = new TreeMap<>(request.headers());
    headers.put("host", formatHost(bucketUri));
    if (credentials.accessKeyId() == null) {
      // The SDK represents anonymous access in this way.
      return headers;
    }
    String timestamp = formatTimestamp(time);
    String bodyHash = request.body().length == 0 ? EMPTY_BODY_HASH : computeHash(request.body());
    headers.put("x-amz-content-sha256", bodyHash);
    headers.put("x-amz-date", timestamp);
    if (credentials instanceof AwsSessionCredentialsIdentity session) {
      headers.put("x-amz-security-token", session.sessionToken().strip());
    }

    StringBuilder headerLines = new StringBuilder();
    for (Map.Entry<String, String> header : headers.entrySet()) {
      headerLines.append(header.getKey()).append(':').append(header.getValue()).append('\n');
    }
    String headerNames = String.join(";", headers.keySet());
    String canonicalRequest =
        String.join(
            "\n",
            request.method().name(),
            request.getPath(bucketUri.getRawPath()),
            request.getQuery(),
            headerLines,
            headerNames,
            bodyHash);
    String scope = timestamp.substring(0, 8) + "/" + region + "/s3/aws4_request";
    byte[] signature =
        computeMac(
            getSigningKey(credentials.secretAccessKey().strip(), scope),
            String.join(
                "\n", ALGORITHM, timestamp, scope, computeHash(canonicalRequest.getBytes(UTF_8))));
    headers.put(
        "authorization",
        String.join(
            ", ",
            ALGORITHM + " Credential=" + credentials.accessKeyId().strip() + "/" + scope,
            "SignedHeaders=" + headerNames,
            "Signature=" + HexFormat.of().formatHex(signature)));
    return headers;
  }

  private byte[] getSigningKey(String secret, String scope) {
    SigningKey key = cachedKey;
    if (key == null || !key.scope().equals(scope) || !key.secret().equals(secret)) {
      byte[] bytes = ("AWS4" + secret).getBytes(UTF_8);
      for (String element : scope.split("/")) {
        bytes = computeMac(bytes, element);
      }
      key = new SigningKey(secret, scope, bytes);
      cachedKey = key;
    }
    return key.bytes();
  }

  private static String formatHost(URI uri) {
    int defaultPort = uri.getScheme().equals("https") ? 443 : 80;
    return uri.getPort() == -1 || uri.getPort() == defaultPort
        ? uri.getHost()
        : uri.getHost() + ":" + uri.getPort();
  }

  /** Returns {@code yyyyMMdd'T'HHmmss'Z'} without the initialization of a formatter. */
  private static String formatTimestamp(Instant time) {
    String text = LocalDateTime.ofEpochSecond(time.getEpochSecond(), 1, ZoneOffset.UTC).toString();
    // The nanosecond makes the text include the seconds even when they are zero.
    return text.substring(0, text.indexOf('.')).replace("-", "").replace(":", "") + "Z";
  }

  private static String computeHash(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM has no SHA-256", e);
    }
  }

  private static byte[] computeMac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM has no " + MAC_ALGORITHM, e);
    }
  }
}
