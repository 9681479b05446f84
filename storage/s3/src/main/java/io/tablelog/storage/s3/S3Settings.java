package io.tablelog.storage.s3;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/** How to connect to an S3 service. docs/reference/storage.md lists the variables. Immutable. */
public final class S3Settings {
  /** The variable with comma-separated endpoints. It overrides {@code AWS_ENDPOINT_URL}. */
  public static final String ENDPOINTS_VARIABLE = Variables.ENDPOINTS;

  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Variables variables;
  private final AwsProfile profile;
  private final Duration requestTimeout;
  private final List<URI> endpoints;
  private final Region region;

  private S3Settings(Variables variables, Duration requestTimeout) {
    if (requestTimeout.toMillis() <= 0) {
      throw new IllegalArgumentException("requestTimeout=" + requestTimeout + " is not positive");
    }
    this.variables = variables;
    this.requestTimeout = requestTimeout;
    profile = AwsProfile.selectProfile(variables);
    endpoints =
        variables
            .findValue(Variables.ENDPOINTS, Variables.S3_ENDPOINT, Variables.ENDPOINT)
            .or(() -> profile.findProperty("endpoint_url"))
            .map(text -> Arrays.stream(text.split(",")).map(Variables::parseEndpoint).toList())
            .orElse(List.of());
    region =
        variables
            .findValue(Variables.REGION, Variables.DEFAULT_REGION)
            .or(() -> profile.findProperty("region"))
            .map(Region::of)
            .orElseGet(() -> endpoints.isEmpty() ? resolveDefaultRegion() : Region.US_EAST_1);
  }

  /**
   * Creates settings for equivalent endpoints of an S3-compatible service, with static credentials.
   */
  public static S3Settings forEndpoints(
      List<URI> endpoints, String accessKeyId, String secretAccessKey) {
    return fromEnvironment(
        Map.of(
            Variables.ENDPOINTS,
            endpoints.stream().map(URI::toString).collect(Collectors.joining(",")),
            Variables.REGION,
            Region.US_EAST_1.id(),
            Variables.ACCESS_KEY_ID,
            accessKeyId,
            Variables.SECRET_ACCESS_KEY,
            secretAccessKey));
  }

  /**
   * Reads the {@code AWS_*}, {@code TABLELOG_S3_*} and proxy variables. What they leave open comes
   * from the AWS profile, and then from the container or the instance.
   *
   * @throws IllegalArgumentException if an endpoint is invalid or no region is configured
   */
  public static S3Settings fromEnvironment(Map<String, String> environment) {
    return new S3Settings(new Variables(environment), DEFAULT_REQUEST_TIMEOUT);
  }

  /**
   * Returns a copy with another limit on the wait for a response or for its next bytes. An upload
   * gets one more second per MiB.
   */
  public S3Settings withRequestTimeout(Duration timeout) {
    return new S3Settings(variables, timeout);
  }

  Variables getVariables() {
    return variables;
  }

  AwsProfile getProfile() {
    return profile;
  }

  Duration getRequestTimeout() {
    return requestTimeout;
  }

  /** Returns equivalent base URLs of the service, or none if the AWS SDK chooses the endpoint. */
  List<URI> getEndpoints() {
    return endpoints;
  }

  Region getRegion() {
    return region;
  }

  boolean usesTls() {
    return endpoints.isEmpty()
        || endpoints.stream().anyMatch(endpoint -> "https".equals(endpoint.getScheme()));
  }

  /** Returns the ARN of the access point through which {@code bucket} is reached, if it has one. */
  Optional<String> findAccessPoint(String bucket) {
    Map<String, String> arnsByBucket = new HashMap<>();
    for (String entry :
        variables
            .findValue(Variables.ACCESS_POINTS)
            .map(text -> text.split(","))
            .orElse(new String[0])) {
      String[] bucketAndArn = entry.strip().split("=", 2);
      if (bucketAndArn.length != 2
          || !bucketAndArn[1].matches("arn:[^:]+:s3:[^:]+:[^:]+:accesspoint[/:].+")) {
        throw new IllegalArgumentException(
            "Invalid access point \"%s\" in %s: expected BUCKET=arn:aws:s3:REGION:ACCOUNT:accesspoint/NAME"
                .formatted(entry, Variables.ACCESS_POINTS));
      }
      arnsByBucket.put(bucketAndArn[0], bucketAndArn[1]);
    }
    return Optional.ofNullable(arnsByBucket.get(bucket));
  }

  private static Region resolveDefaultRegion() {
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkException e) {
      throw new IllegalArgumentException(
          "No S3 region is configured: set AWS_REGION, or AWS_ENDPOINT_URL for an S3-compatible service",
          e);
    }
  }
}
