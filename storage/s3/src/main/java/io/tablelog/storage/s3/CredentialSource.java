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
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.utils.Lazy;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The credentials of the first configured source, by default in the order of the AWS SDK's default
 * chain. That chain hides why a source failed, and continues with another identity; this class
 * reports the failure. Credentials that expire are refreshed by the SDK's providers. Thread-safe.
 */
final class CredentialSource implements AwsCredentialsProvider, SdkAutoCloseable {
  private static final String INSTANCE_ROLE = "the instance role";

  private final String name;
  private final Supplier<AwsCredentialsProvider> providerFactory;
  private volatile Lazy<AwsCredentialsProvider> provider;
  private volatile boolean hasResolved;

  private CredentialSource(String name, Supplier<AwsCredentialsProvider> providerFactory) {
    this.name = name;
    this.providerFactory = providerFactory;
    this.provider = new Lazy<>(providerFactory);
  }

  /** Selects the source without a request. {@code httpClient} sends the requests to STS and SSO. */
  static CredentialSource selectSource(S3Settings settings, Supplier<SdkHttpClient> httpClient) {
    Variables variables = settings.getVariables();
    IdentityServices services = new IdentityServices(settings, httpClient);
    CredentialSource base = selectBaseSource(services);
    Optional<String> role = variables.findValue(Variables.ROLE_ARN);
    if (role.isEmpty()) {
      return base;
    }
    return new CredentialSource(
        "the role " + role.get() + ", assumed with " + base.name,
        () ->
            services.createRoleProvider(
                selectBaseSource(services),
                variables.findValue(Variables.ROLE_SESSION_NAME),
                request ->
                    request
                        .roleArn(role.get())
                        .externalId(variables.findValue(Variables.ROLE_EXTERNAL_ID).orElse(null))
                        .policy(variables.findValue(Variables.ROLE_POLICY).orElse(null))));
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

  /**
   * Discards the provider's cache if it still holds {@code expired}, and returns whether the source
   * then gives other credentials. The old provider stays open for the threads that are using it.
   */
  synchronized boolean replaceCredentials(AwsCredentials expired) {
    if (resolveCredentials().equals(expired)) {
      provider = new Lazy<>(providerFactory);
    }
    return !resolveCredentials().equals(expired);
  }

  @Override
  public void close() {
    if (provider.hasValue()) {
      provider.close();
    }
  }

  private static CredentialSource selectBaseSource(IdentityServices services) {
    List<CredentialKind> allKinds = List.of(CredentialKind.values());
    List<CredentialKind> kinds =
        services
            .settings()
            .getVariables()
            .findChoices(Variables.CREDENTIAL_SOURCES, allKinds)
            .orElse(allKinds);
    for (CredentialKind kind : kinds) {
      Optional<CredentialSource> source = findSource(kind, services);
      if (source.isPresent()) {
        return source.get();
      }
    }
    throw new IllegalArgumentException(
        "None of the credential sources %s is configured; %s or S3A's credentials providers exclude the others"
            .formatted(kinds, Variables.CREDENTIAL_SOURCES));
  }

  /** Returns empty if {@code kind} is not configured. */
  private static Optional<CredentialSource> findSource(
      CredentialKind kind, IdentityServices services) {
    Variables variables = services.settings().getVariables();
    return switch (kind) {
      case KEYS ->
          findStaticKeys(variables)
              .map(
                  keys ->
                      new CredentialSource(
                          "an access key", () -> StaticCredentialsProvider.create(keys)));
      case SYSTEM_PROPERTIES ->
          Optional.ofNullable(System.getProperty("aws.accessKeyId"))
              .map(
                  unused ->
                      new CredentialSource(
                          "Java system properties", SystemPropertyCredentialsProvider::create));
      case WEB_IDENTITY -> findWebIdentity(variables, services);
      case PROFILE -> findProfile(variables, services);
      case CONTAINER ->
          variables
              .findValue(
                  "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
              .map(
                  unused ->
                      new CredentialSource(
                          "the container role", ContainerCredentialsProvider::create));
      case INSTANCE ->
          Optional.of(new CredentialSource(INSTANCE_ROLE, () -> createInstanceProvider(variables)));
    };
  }

  private static AwsCredentialsProvider createInstanceProvider(Variables variables) {
    // The default chain also reads this process's variables, which the settings may lack.
    return variables.findValue(Variables.CREDENTIAL_SOURCES).isPresent()
        ? InstanceProfileCredentialsProvider.create()
        : DefaultCredentialsProvider.builder().build();
  }

  private static Optional<CredentialSource> findWebIdentity(
      Variables variables, IdentityServices services) {
    Optional<String> tokenFile = variables.findValue("AWS_WEB_IDENTITY_TOKEN_FILE");
    Optional<String> role = variables.findValue("AWS_ROLE_ARN");
    if (tokenFile.isEmpty() || role.isEmpty()) {
      return Optional.empty();
    }
    Optional<String> sessionName = variables.findValue(Variables.ROLE_SESSION_NAME);
    return Optional.of(
        new CredentialSource(
            "the web identity role " + role.get(),
            () ->
                services.createWebIdentityProvider(
                    role.get(), sessionName, Path.of(tokenFile.get()))));
  }

  private static Optional<CredentialSource> findProfile(
      Variables variables, IdentityServices services) {
    AwsProfile profile = services.settings().getProfile();
    if (variables.findValue(Variables.PROFILE).isPresent()
        && profile.files().get().profile(profile.name()).isEmpty()) {
      throw new IllegalArgumentException(
          "AWS_PROFILE=" + profile.name() + " is not in the AWS configuration files");
    }
    if (!ProfileCredentials.hasCredentials(profile)) {
      return Optional.empty();
    }
    return Optional.of(
        new CredentialSource(
            "the AWS profile " + profile.name(),
            () -> ProfileCredentials.createProvider(profile, services)));
  }

  private static Optional<AwsCredentials> findStaticKeys(Variables variables) {
    Optional<String> accessKeyId = variables.findValue(Variables.ACCESS_KEY_ID);
    Optional<String> secretAccessKey = variables.findValue(Variables.SECRET_ACCESS_KEY);
    Optional<String> sessionToken = variables.findValue(Variables.SESSION_TOKEN);
    if (accessKeyId.isEmpty() && secretAccessKey.isEmpty()) {
      return Optional.empty();
    }
    if (accessKeyId.isEmpty() || secretAccessKey.isEmpty()) {
      throw new IllegalArgumentException(
          "The S3 access key is incomplete: set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or both fs.s3a.access.key and fs.s3a.secret.key");
    }
    return Optional.of(
        sessionToken.isPresent()
            ? AwsSessionCredentials.create(
                accessKeyId.get(), secretAccessKey.get(), sessionToken.get())
            : AwsBasicCredentials.create(accessKeyId.get(), secretAccessKey.get()));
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
