package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.StsClientBuilder;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.utils.Lazy;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The credentials of the first configured source, in the order of the AWS SDK's default chain. That
 * chain hides why a source failed, and continues with another identity; this class reports the
 * failure. Credentials that expire are refreshed by the SDK's providers. Thread-safe.
 */
final class CredentialSource implements AwsCredentialsProvider, SdkAutoCloseable {
  private static final List<String> PROFILE_CREDENTIAL_PROPERTIES =
      List.of(
          "aws_access_key_id", "role_arn", "sso_session", "sso_start_url", "credential_process");
  private static final String INSTANCE_ROLE = "the instance role";

  private final String name;
  private final Lazy<AwsCredentialsProvider> provider;
  private volatile boolean hasResolved;

  private CredentialSource(String name, Supplier<AwsCredentialsProvider> provider) {
    this.name = name;
    this.provider = new Lazy<>(provider);
  }

  /** Selects the source without a request. {@code httpClient} sends the requests to STS. */
  static CredentialSource selectSource(S3Settings settings, Supplier<SdkHttpClient> httpClient) {
    Variables variables = settings.getVariables();
    CredentialSource base = selectBaseSource(settings, httpClient);
    return variables
        .findValue(Variables.ROLE_ARN)
        .map(
            role ->
                new CredentialSource(
                    "the role " + role + ", assumed with " + base.name,
                    () ->
                        StsAssumeRoleCredentialsProvider.builder()
                            .stsClient(createStsClient(settings, httpClient.get(), base))
                            .refreshRequest(
                                request ->
                                    request
                                        .roleArn(role)
                                        .roleSessionName(getSessionName(variables))
                                        .externalId(
                                            variables
                                                .findValue(Variables.ROLE_EXTERNAL_ID)
                                                .orElse(null))
                                        .policy(
                                            variables
                                                .findValue(Variables.ROLE_POLICY)
                                                .orElse(null)))
                            .build()))
        .orElse(base);
  }

  /** Describes the source, without a secret. */
  String getName() {
    return name;
  }

  /** Throws {@link StorageException} if the source gives no credentials. */
  @Override
  public AwsCredentials resolveCredentials() {
    try {
      AwsCredentials credentials = provider.getValue().resolveCredentials();
      hasResolved = true;
      return credentials;
    } catch (StorageException e) {
      throw e;
    } catch (RuntimeException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void close() {
    if (provider.hasValue()) {
      provider.close();
    }
  }

  private static CredentialSource selectBaseSource(
      S3Settings settings, Supplier<SdkHttpClient> httpClient) {
    Variables variables = settings.getVariables();
    AwsProfile profile = settings.getProfile();
    Optional<AwsCredentials> keys = findStaticKeys(variables);
    if (keys.isPresent()) {
      return new CredentialSource(
          "an access key", () -> StaticCredentialsProvider.create(keys.get()));
    }
    if (System.getProperty("aws.accessKeyId") != null) {
      return new CredentialSource(
          "Java system properties", SystemPropertyCredentialsProvider::create);
    }
    Optional<String> tokenFile = variables.findValue("AWS_WEB_IDENTITY_TOKEN_FILE");
    Optional<String> role = variables.findValue("AWS_ROLE_ARN");
    if (tokenFile.isPresent() && role.isPresent()) {
      return new CredentialSource(
          "the web identity role " + role.get(),
          () ->
              StsWebIdentityTokenFileCredentialsProvider.builder()
                  .stsClient(
                      createStsClient(
                          settings, httpClient.get(), AnonymousCredentialsProvider.create()))
                  .roleArn(role.get())
                  .roleSessionName(getSessionName(variables))
                  .webIdentityTokenFile(Path.of(tokenFile.get()))
                  .build());
    }
    if (variables.findValue(Variables.PROFILE).isPresent()
        && profile.files().get().profile(profile.name()).isEmpty()) {
      throw new IllegalArgumentException(
          "AWS_PROFILE=" + profile.name() + " is not in the AWS configuration files");
    }
    if (PROFILE_CREDENTIAL_PROPERTIES.stream()
        .anyMatch(property -> profile.findProperty(property).isPresent())) {
      return new CredentialSource(
          "the AWS profile " + profile.name(),
          () ->
              ProfileCredentialsProvider.builder()
                  .profileFile(profile.files())
                  .profileName(profile.name())
                  .build());
    }
    if (variables
        .findValue("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
        .isPresent()) {
      return new CredentialSource("the container role", ContainerCredentialsProvider::create);
    }
    // The default chain also reads this process's variables, which the settings may lack.
    return new CredentialSource(INSTANCE_ROLE, () -> DefaultCredentialsProvider.builder().build());
  }

  private static Optional<AwsCredentials> findStaticKeys(Variables variables) {
    Optional<String> accessKeyId = variables.findValue(Variables.ACCESS_KEY_ID);
    Optional<String> secretAccessKey = variables.findValue(Variables.SECRET_ACCESS_KEY);
    Optional<String> sessionToken = variables.findValue(Variables.SESSION_TOKEN);
    if (accessKeyId.isEmpty() || secretAccessKey.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        sessionToken.isPresent()
            ? AwsSessionCredentials.create(
                accessKeyId.get(), secretAccessKey.get(), sessionToken.get())
            : AwsBasicCredentials.create(accessKeyId.get(), secretAccessKey.get()));
  }

  private static String getSessionName(Variables variables) {
    return variables.findValue(Variables.ROLE_SESSION_NAME).orElse("tablelog");
  }

  private static StsClient createStsClient(
      S3Settings settings, SdkHttpClient httpClient, AwsCredentialsProvider credentials) {
    Variables variables = settings.getVariables();
    StsClientBuilder builder =
        StsClient.builder()
            .httpClient(httpClient)
            .credentialsProvider(credentials)
            .region(
                variables
                    .findValue(Variables.STS_REGION)
                    .map(Region::of)
                    .orElse(settings.getRegion()));
    variables
        .findValue(Variables.STS_ENDPOINT, Variables.ENDPOINT)
        .map(Variables::parseEndpoint)
        .ifPresent(builder::endpointOverride);
    return builder.build();
  }

  private StorageException convertFailure(RuntimeException failure) {
    String reason = "no S3 credentials";
    if (name.equals(INSTANCE_ROLE) && !hasResolved) {
      return new StorageException(
          "No S3 credentials are available: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or configure an AWS profile or role",
          false,
          failure);
    }
    String message = "Cannot get S3 credentials from %s: %s".formatted(name, failure.getMessage());
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SdkServiceException response) {
        return response.isThrottlingException()
            ? new ThrottledException(message, reason, failure)
            : new StorageException(message, reason, response.statusCode() >= 500, failure);
      }
      if (cause instanceof IOException) {
        boolean isLocalFile =
            cause instanceof FileSystemException || cause instanceof FileNotFoundException;
        return new StorageException(message, reason, !isLocalFile, failure);
      }
    }
    // A source that has worked may recover, for example when its token file is renewed.
    return new StorageException(message, reason, hasResolved, failure);
  }
}
