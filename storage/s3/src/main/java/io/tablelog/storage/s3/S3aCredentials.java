package io.tablelog.storage.s3;

import static io.tablelog.storage.s3.CredentialKind.CONTAINER;
import static io.tablelog.storage.s3.CredentialKind.KEYS;
import static io.tablelog.storage.s3.CredentialKind.PROFILE;
import static io.tablelog.storage.s3.CredentialKind.SYSTEM_PROPERTIES;
import static io.tablelog.storage.s3.CredentialKind.WEB_IDENTITY;
import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates the S3A options that choose the identity, and refuses those that it cannot honour. */
final class S3aCredentials {
  private static final String PROVIDERS = "aws.credentials.provider";
  private static final String TEMPORARY_PROVIDER = "TemporaryAWSCredentialsProvider";
  private static final String SIMPLE_PROVIDER = "SimpleAWSCredentialsProvider";
  private static final String VARIABLE_PROVIDER = "EnvironmentVariableCredentialsProvider";
  private static final String IAM_PROVIDER = "IAMInstanceCredentialsProvider";

  /** Hadoop's default, which is no choice of the user and therefore excludes no source. */
  private static final List<String> DEFAULT_PROVIDERS =
      List.of(TEMPORARY_PROVIDER, SIMPLE_PROVIDER, VARIABLE_PROVIDER, IAM_PROVIDER);

  /** The packages of Hadoop and of both AWS SDKs. */
  private static final Pattern STANDARD_PACKAGE =
      Pattern.compile(
          "^(org\\.apache\\.hadoop\\.fs\\.s3a|com\\.amazonaws|software\\.amazon\\.awssdk)[.a-z]*\\.");

  private static final Map<String, List<CredentialKind>> KINDS_BY_PROVIDER =
      Map.ofEntries(
          entry(TEMPORARY_PROVIDER, List.of(KEYS)),
          entry(SIMPLE_PROVIDER, List.of(KEYS)),
          entry(VARIABLE_PROVIDER, List.of(KEYS)),
          entry(IAM_PROVIDER, List.of(CONTAINER, CredentialKind.INSTANCE)),
          entry("SystemPropertyCredentialsProvider", List.of(SYSTEM_PROPERTIES)),
          entry("SystemPropertiesCredentialsProvider", List.of(SYSTEM_PROPERTIES)),
          entry("WebIdentityTokenCredentialsProvider", List.of(WEB_IDENTITY)),
          entry("WebIdentityTokenFileCredentialsProvider", List.of(WEB_IDENTITY)),
          entry("ProfileCredentialsProvider", List.of(PROFILE)),
          entry("ContainerCredentialsProvider", List.of(CONTAINER)),
          entry(
              "EC2ContainerCredentialsProviderWrapper",
              List.of(CONTAINER, CredentialKind.INSTANCE)),
          entry("InstanceProfileCredentialsProvider", List.of(CredentialKind.INSTANCE)),
          entry("DefaultCredentialsProvider", List.of(CredentialKind.values())),
          entry("DefaultAWSCredentialsProviderChain", List.of(CredentialKind.values())));

  /** Each of these variables states an identity, which overrides that of the global options. */
  private static final String[] IDENTITY_VARIABLES = {
    Variables.CREDENTIAL_SOURCES, Variables.ACCESS_KEY_ID, Variables.PROFILE
  };

  private static final String VERSION_4_SIGNERS = "AWS4SignerType|AWSS3V4SignerType";

  /**
   * The options that plug other code or secrets into S3A, with their values that have no effect.
   */
  private static final Map<String, String> UNSUPPORTED_OPTIONS =
      Map.of(
          "delegation.token.binding", "",
          "aws.credentials.provider.mapping", "",
          "security.credential.provider.path", "",
          "access.grants.enabled", "false",
          "http.signer.enabled", "false",
          "s3.client.factory.impl", ".*\\.s3a\\.DefaultS3ClientFactory",
          "signing-algorithm", VERSION_4_SIGNERS,
          "s3.signing-algorithm", VERSION_4_SIGNERS,
          "sts.signing-algorithm", VERSION_4_SIGNERS);

  private S3aCredentials() {}

  static void translateCredentials(S3aTranslation s3a) {
    UNSUPPORTED_OPTIONS.forEach(
        (option, acceptedValues) -> s3a.refuseOption(option, acceptedValues, IDENTITY_VARIABLES));
    boolean assumesRole =
        s3a.findOption(PROVIDERS).stream()
            .flatMap(S3aCredentials::splitNames)
            .limit(1)
            .anyMatch(name -> removeStandardPackage(name).equals("AssumedRoleCredentialProvider"));
    translateSource(s3a, assumesRole ? "assumed.role.credentials.provider" : PROVIDERS);
    if (assumesRole) {
      translateRole(s3a);
    }
  }

  private static void translateSource(S3aTranslation s3a, String option) {
    List<String> providers =
        s3a.findOption(option)
            .map(names -> splitNames(names).map(S3aCredentials::removeStandardPackage).toList())
            .orElse(DEFAULT_PROVIDERS);
    boolean hasVariableKeys = s3a.findVariable(Variables.ACCESS_KEY_ID).isPresent();
    if (!providers.equals(DEFAULT_PROVIDERS) && s3a.hasPriority(option, IDENTITY_VARIABLES)) {
      restrictSources(
          s3a,
          providers.stream()
              .flatMap(provider -> getKinds(s3a, option, provider).stream())
              .distinct()
              .toList());
    }
    boolean usesOptionKeys =
        providers.stream()
            .takeWhile(provider -> !(hasVariableKeys && provider.equals(VARIABLE_PROVIDER)))
            .anyMatch(List.of(TEMPORARY_PROVIDER, SIMPLE_PROVIDER)::contains);
    if (usesOptionKeys
        && s3a.selectGroup(
            List.of("access.key", "secret.key"), Variables.ACCESS_KEY_ID, Variables.PROFILE)) {
      s3a.copyOption("access.key", Variables.ACCESS_KEY_ID);
      s3a.copyOption("secret.key", Variables.SECRET_ACCESS_KEY);
      s3a.copyOption("session.token", Variables.SESSION_TOKEN);
    }
  }

  private static void restrictSources(S3aTranslation s3a, List<CredentialKind> kinds) {
    s3a.setVariable(
        Variables.CREDENTIAL_SOURCES,
        kinds.stream().map(CredentialKind::toString).collect(Collectors.joining(",")));
    if (!kinds.contains(KEYS)) {
      s3a.getVariables().remove(Variables.ACCESS_KEY_ID);
    }
    if (!kinds.contains(PROFILE)) {
      s3a.getVariables().remove(Variables.PROFILE);
    }
  }

  private static void translateRole(S3aTranslation s3a) {
    if (s3a.selectGroup(List.of("assumed.role.arn"), Variables.ROLE_ARN)) {
      s3a.copyOption("assumed.role.arn", Variables.ROLE_ARN);
      s3a.copyOption("assumed.role.session.name", Variables.ROLE_SESSION_NAME);
      s3a.copyOption("assumed.role.external.id", Variables.ROLE_EXTERNAL_ID);
      s3a.copyOption("assumed.role.policy", Variables.ROLE_POLICY);
    } else if (s3a.findVariable(Variables.ROLE_ARN).isEmpty()) {
      throw new IllegalArgumentException(
          "AssumedRoleCredentialProvider requires the setting fs.s3a.assumed.role.arn");
    }
    s3a.translateOption("assumed.role.sts.endpoint.region", Variables.STS_REGION, region -> region);
    s3a.translateOption(
        "assumed.role.sts.endpoint",
        Variables.STS_ENDPOINT,
        host -> S3aTranslation.addScheme(host, /* usesTls= */ true));
  }

  private static List<CredentialKind> getKinds(S3aTranslation s3a, String option, String provider) {
    List<CredentialKind> kinds = KINDS_BY_PROVIDER.get(provider);
    if (kinds == null) {
      throw s3a.createRefusal(option, provider, Variables.CREDENTIAL_SOURCES);
    }
    return kinds;
  }

  private static Stream<String> splitNames(String names) {
    return Stream.of(names.split("[,\\s]+"));
  }

  private static String removeStandardPackage(String className) {
    return STANDARD_PACKAGE.matcher(className).replaceFirst("");
  }
}
