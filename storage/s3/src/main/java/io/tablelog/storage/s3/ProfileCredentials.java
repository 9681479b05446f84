package io.tablelog.storage.s3;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sso.model.GetRoleCredentialsRequest;

/**
 * Resolves the roles and the SSO session of a profile. The SDK's {@link ProfileCredentialsProvider}
 * accepts no HTTP client for them, and its own ignores {@code HTTPS_PROXY} and {@code
 * AWS_CA_BUNDLE}.
 */
final class ProfileCredentials {
  private final ProfileFileSupplier files;
  private final IdentityServices services;
  private final Set<String> visitedNames = new LinkedHashSet<>();

  private ProfileCredentials(ProfileFileSupplier files, IdentityServices services) {
    this.files = files;
    this.services = services;
  }

  static boolean hasCredentials(AwsProfile profile) {
    return Stream.of(
            "aws_access_key_id",
            "role_arn",
            "sso_session",
            "sso_start_url",
            "credential_process",
            "login_session")
        .anyMatch(property -> profile.findProperty(property).isPresent());
  }

  static AwsCredentialsProvider createProvider(AwsProfile profile, IdentityServices services) {
    return new ProfileCredentials(profile.files(), services).resolveProfile(profile.name());
  }

  private AwsCredentialsProvider resolveProfile(String name) {
    if (!visitedNames.add(name)) {
      throw new IllegalArgumentException(
          "source_profile forms a cycle in the profiles " + visitedNames);
    }
    Profile profile = requireValue(files.get().profile(name), "The profile " + name);
    if (profile.property("role_arn").isPresent()) {
      return resolveRole(profile);
    }
    if (profile.property("sso_session").or(() -> profile.property("sso_start_url")).isPresent()) {
      return resolveSso(profile);
    }
    return ProfileCredentialsProvider.builder().profileFile(files).profileName(name).build();
  }

  private AwsCredentialsProvider resolveRole(Profile profile) {
    String roleArn = requireProperty(profile, "role_arn");
    Optional<String> sessionName = profile.property("role_session_name");
    Optional<Path> tokenFile = profile.property("web_identity_token_file").map(Path::of);
    if (tokenFile.isPresent()) {
      return services.createWebIdentityProvider(roleArn, sessionName, tokenFile.get());
    }
    AwsCredentialsProvider source =
        profile
            .property("source_profile")
            .map(this::resolveProfile)
            .orElseGet(() -> createSource(requireProperty(profile, "credential_source")));
    return services.createRoleProvider(
        source,
        sessionName,
        request ->
            request.roleArn(roleArn).externalId(profile.property("external_id").orElse(null)));
  }

  /** A profile without {@code sso_session} is its own session, named by its start URL. */
  private AwsCredentialsProvider resolveSso(Profile profile) {
    Optional<String> sessionName = profile.property("sso_session");
    Profile session =
        sessionName
            .map(
                name ->
                    requireValue(
                        files.get().getSection("sso-session", name), "The sso-session " + name))
            .orElse(profile);
    return services.createSsoProvider(
        sessionName.orElseGet(() -> requireProperty(profile, "sso_start_url")),
        Region.of(requireProperty(session, "sso_region")),
        GetRoleCredentialsRequest.builder()
            .accountId(requireProperty(profile, "sso_account_id"))
            .roleName(requireProperty(profile, "sso_role_name"))
            .build());
  }

  private static AwsCredentialsProvider createSource(String name) {
    return switch (name) {
      case "Environment" -> EnvironmentVariableCredentialsProvider.create();
      case "EcsContainer" -> ContainerCredentialsProvider.create();
      case "Ec2InstanceMetadata" -> InstanceProfileCredentialsProvider.create();
      default ->
          throw new IllegalArgumentException(
              "credential_source=%s is not Environment, EcsContainer or Ec2InstanceMetadata"
                  .formatted(name));
    };
  }

  private static String requireProperty(Profile profile, String property) {
    return requireValue(
        profile.property(property), "The property " + property + " of " + profile.name());
  }

  private static <T> T requireValue(Optional<T> value, String description) {
    return value.orElseThrow(
        () -> new IllegalArgumentException(description + " is not in the AWS configuration files"));
  }
}
