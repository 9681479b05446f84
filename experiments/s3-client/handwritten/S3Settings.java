package handwritten;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/**
 * How to connect to an S3 service.
 *
 * @param endpoints equivalent base URLs of an S3-compatible service, addressed in path style; empty
 *     for Amazon S3
 * @param requestTimeout the longest wait for a response or for its next bytes; an upload gets one
 *     more second per MiB
 */
public record S3Settings(
    List<URI> endpoints,
    String region,
    AwsCredentialsProvider credentialsProvider,
    Duration requestTimeout) {
  /** The variable with comma-separated endpoints. It overrides {@code AWS_ENDPOINT_URL}. */
  public static final String ENDPOINTS_VARIABLE = "TABLELOG_S3_ENDPOINTS";

  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final String DEFAULT_REGION = "us-east-1";

  public S3Settings {
    endpoints = List.copyOf(endpoints);
    for (URI endpoint : endpoints) {
      if (endpoint.getHost() == null
          || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
        throw new IllegalArgumentException(
            "S3 endpoint \"" + endpoint + "\" is not an http:// or https:// URL");
      }
    }
    if (requestTimeout.toMillis() <= 0) {
      throw new IllegalArgumentException("requestTimeout=" + requestTimeout + " is not positive");
    }
  }

  /** Creates settings for an S3-compatible service with static credentials. */
  public static S3Settings forEndpoints(
      List<URI> endpoints, String accessKeyId, String secretAccessKey) {
    AwsCredentials credentials = AwsBasicCredentials.create(accessKeyId, secretAccessKey);
    return new S3Settings(endpoints, DEFAULT_REGION, () -> credentials, DEFAULT_REQUEST_TIMEOUT);
  }

  /**
   * Reads the standard {@code AWS_*} variables and {@link #ENDPOINTS_VARIABLE}. Credentials that
   * are not in {@code environment} come from the AWS SDK's default provider chain, as does the
   * region of Amazon S3.
   *
   * @throws IllegalArgumentException if an endpoint is invalid or no region is configured
   */
  public static S3Settings fromEnvironment(Map<String, String> environment) {
    List<URI> endpoints =
        findVariable(environment, ENDPOINTS_VARIABLE, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
            .map(
                text -> Arrays.stream(text.split(",")).map(String::strip).map(URI::create).toList())
            .orElse(List.of());
    String region =
        findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION")
            .orElseGet(() -> endpoints.isEmpty() ? resolveDefaultRegion() : DEFAULT_REGION);
    return new S3Settings(
        endpoints, region, createCredentialsProvider(environment), DEFAULT_REQUEST_TIMEOUT);
  }

  /** Returns a copy with another request timeout. */
  public S3Settings withRequestTimeout(Duration timeout) {
    return new S3Settings(endpoints, region, credentialsProvider, timeout);
  }

  private static AwsCredentialsProvider createCredentialsProvider(Map<String, String> environment) {
    Optional<String> accessKeyId = findVariable(environment, "AWS_ACCESS_KEY_ID");
    Optional<String> secretAccessKey = findVariable(environment, "AWS_SECRET_ACCESS_KEY");
    if (accessKeyId.isEmpty() || secretAccessKey.isEmpty()) {
      return DefaultCredentialsProvider.builder().build();
    }
    Optional<String> sessionToken = findVariable(environment, "AWS_SESSION_TOKEN");
    AwsCredentials credentials =
        sessionToken.isPresent()
            ? AwsSessionCredentials.create(
                accessKeyId.get(), secretAccessKey.get(), sessionToken.get())
            : AwsBasicCredentials.create(accessKeyId.get(), secretAccessKey.get());
    return () -> credentials;
  }

  private static String resolveDefaultRegion() {
    try {
      return new DefaultAwsRegionProviderChain().getRegion().id();
    } catch (SdkException e) {
      throw new IllegalArgumentException(
          "No S3 region is configured: set AWS_REGION, or AWS_ENDPOINT_URL for an S3-compatible"
              + " service",
          e);
    }
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }
}
