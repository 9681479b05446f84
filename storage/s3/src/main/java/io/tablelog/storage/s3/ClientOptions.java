package io.tablelog.storage.s3;

import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/**
 * The validated options of the AWS SDK's S3 client. Absent request checksums are left to the SDK.
 */
record ClientOptions(
    boolean usesPathStyle,
    boolean requesterPays,
    Optional<RequestChecksumCalculation> requestChecksums,
    boolean validatesReads) {
  static ClientOptions parseSettings(S3Settings settings, boolean usesAccessPoint) {
    Variables variables = settings.getVariables();
    return new ClientOptions(
        !usesAccessPoint
            && variables
                .findBoolean(Variables.PATH_STYLE)
                .orElse(!settings.getEndpoints().isEmpty()),
        variables.findBoolean(Variables.REQUESTER_PAYS).orElse(false),
        variables.findChoice(
            "AWS_REQUEST_CHECKSUM_CALCULATION", List.of(RequestChecksumCalculation.values())),
        variables
            .findChoice(
                "AWS_RESPONSE_CHECKSUM_VALIDATION", List.of(ResponseChecksumValidation.values()))
            .map(ResponseChecksumValidation.WHEN_SUPPORTED::equals)
            .orElse(true));
  }

  /**
   * Creates a client that sends each request once. After a lost response, the SDK's own retry would
   * get 412 for the caller's successful create.
   */
  S3Client createClient(
      S3Settings settings, SdkHttpClient httpClient, AwsCredentialsProvider credentials) {
    ClientOverrideConfiguration.Builder overrides =
        ClientOverrideConfiguration.builder()
            .retryStrategy(AwsRetryStrategy.doNotRetry())
            .defaultProfileFile(settings.getProfile().files().get())
            .defaultProfileName(settings.getProfile().name());
    if (requesterPays) {
      overrides.putHeader("x-amz-request-payer", "requester");
    }
    S3EndpointProvider rules = S3EndpointProvider.defaultProvider();
    S3ClientBuilder builder =
        S3Client.builder()
            .region(settings.getRegion())
            // By default, the SDK sends the requests for us-east-1 to the global endpoint.
            .endpointProvider(
                parameters ->
                    rules.resolveEndpoint(parameters.toBuilder().useGlobalEndpoint(false).build()))
            .credentialsProvider(credentials)
            .httpClient(httpClient)
            .overrideConfiguration(overrides.build())
            .forcePathStyle(usesPathStyle)
            .useArnRegion(true)
            // Older compatible services require Content-MD5 for DeleteObjects, and reject chunked
            // bodies.
            .addPlugin(LegacyMd5Plugin.create())
            .serviceConfiguration(
                service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false));
    settings.getEndpoints().stream().findFirst().ifPresent(builder::endpointOverride);
    requestChecksums.ifPresent(builder::requestChecksumCalculation);
    return builder.build();
  }
}
