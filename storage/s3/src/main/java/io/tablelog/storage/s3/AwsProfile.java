package io.tablelog.storage.s3;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;

/**
 * The selected profile of the shared AWS configuration files, which are reread when they change.
 */
record AwsProfile(ProfileFileSupplier files, String name) {

  static AwsProfile selectProfile(Variables variables) {
    Path credentials =
        variables
            .findValue("AWS_SHARED_CREDENTIALS_FILE")
            .map(Path::of)
            .orElseGet(ProfileFileLocation::credentialsFilePath);
    Path configuration =
        variables
            .findValue("AWS_CONFIG_FILE")
            .map(Path::of)
            .orElseGet(ProfileFileLocation::configurationFilePath);
    return new AwsProfile(
        ProfileFileSupplier.aggregate(
            watchFile(credentials, ProfileFile.Type.CREDENTIALS),
            watchFile(configuration, ProfileFile.Type.CONFIGURATION)),
        variables
            .findValue(Variables.PROFILE)
            .orElseGet(ProfileFileSystemSetting.AWS_PROFILE::getStringValueOrThrow));
  }

  Optional<String> findProperty(String property) {
    return files.get().profile(name).flatMap(profile -> profile.property(property));
  }

  private static ProfileFileSupplier watchFile(Path path, ProfileFile.Type type) {
    return Files.isRegularFile(path) && Files.isReadable(path)
        ? ProfileFileSupplier.reloadWhenModified(path, type)
        : ProfileFileSupplier.fixedProfileFile(ProfileFile.aggregator().build());
  }
}
