package io.tablelog.storage.s3;

import java.net.URI;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** Configures the AWS SDK's S3 client. */
final class S3Clients {
  private S3Clients() {}

  /**
   * Creates a client that sends each request once. After a lost response, the SDK's own retry would
   * get 412 for the caller's successful create.
   */
  static S3Client createClient(
      S3Settings settings,
      boolean usesAccessPoint,
      SdkHttpClient httpClient,
      AwsCredentialsProvider credentials) {
    Variables variables = settings.getVariables();
    ClientOverrideConfiguration.Builder overrides =
        ClientOverrideConfiguration.builder()
            .retryStrategy(AwsRetryStrategy.doNotRetry())
            .defaultProfileFile(settings.getProfile().files().get())
            .defaultProfileName(settings.getProfile().name());
    if (variables.findBoolean(Variables.REQUESTER_PAYS).orElse(false)) {
      overrides.putHeader("x-amz-request-payer", "requester");
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .region(settings.getRegion())
            .credentialsProvider(credentials)
            .httpClient(httpClient)
            .overrideConfiguration(overrides.build())
            .forcePathStyle(settings.usesPathStyle() && !usesAccessPoint)
            .useArnRegion(true)
            // Older compatible services require Content-MD5 for DeleteObjects, and reject chunked
            // bodies.
            .addPlugin(LegacyMd5Plugin.create())
            .serviceConfiguration(
                service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false));
    settings.getEndpoints().stream().findFirst().ifPresent(builder::endpointOverride);
    variables
        .findChoice(
            "AWS_REQUEST_CHECKSUM_CALCULATION", List.of(RequestChecksumCalculation.values()))
        .ifPresent(builder::requestChecksumCalculation);
    variables
        .findChoice(
            "AWS_RESPONSE_CHECKSUM_VALIDATION", List.of(ResponseChecksumValidation.values()))
        .ifPresent(builder::responseChecksumValidation);
    return builder.build();
  }

  /** Returns the override that sends a request to {@code endpoint}. */
  static AwsRequestOverrideConfiguration createEndpointOverride(URI endpoint) {
    S3EndpointProvider rules = S3EndpointProvider.defaultProvider();
    S3EndpointProvider provider =
        parameters ->
            rules.resolveEndpoint(parameters.toBuilder().endpoint(endpoint.toString()).build());
    return AwsRequestOverrideConfiguration.builder().endpointProvider(provider).build();
  }
}
