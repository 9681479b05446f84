package io.tablelog.storage.s3;

import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningResponse;
import software.amazon.awssdk.services.s3.model.LifecycleExpiration;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The parts of a bucket's lifecycle configuration that affect one prefix.
 *
 * @param destructiveRuleIds the enabled rules that may delete its current objects, or move them to
 *     a storage class that cannot be read at once
 * @param noncurrentExpirationDays the shortest time after which all of its noncurrent versions are
 *     deleted
 * @param removesDeleteMarkers whether S3's delete marker goes with the last version of its key
 */
public record BucketConfiguration(
    List<String> destructiveRuleIds,
    boolean abortsIncompleteUploads,
    OptionalInt noncurrentExpirationDays,
    boolean removesDeleteMarkers) {
  private static final Set<String> ARCHIVE_CLASSES = Set.of("GLACIER", "DEEP_ARCHIVE");

  static BucketConfiguration readConfiguration(S3Transport transport, String prefix) {
    return summarizeRules(Retries.retryOperation(() -> readRules(transport)), prefix);
  }

  static boolean readIsVersioned(S3Transport transport) {
    GetBucketVersioningResponse versioning =
        Retries.retryOperation(
            () ->
                transport.sendRequest(
                    SdkHttpMethod.GET,
                    "?versioning",
                    (client, overrides) ->
                        client.getBucketVersioning(
                            request ->
                                request
                                    .bucket(transport.getBucket())
                                    .overrideConfiguration(overrides))));
    // A bucket whose versioning is suspended keeps its earlier versions.
    return versioning.status() != null;
  }

  static BucketConfiguration summarizeRules(List<LifecycleRule> allRules, String prefix) {
    List<LifecycleRule> rules =
        allRules.stream()
            .filter(rule -> rule.status() == ExpirationStatus.ENABLED && !requiresTag(rule))
            .filter(
                rule -> prefix.startsWith(getPrefix(rule)) || getPrefix(rule).startsWith(prefix))
            .toList();
    List<LifecycleRule> coveringRules =
        rules.stream()
            .filter(rule -> prefix.startsWith(getPrefix(rule)) && !limitsSize(rule))
            .toList();
    return new BucketConfiguration(
        rules.stream()
            .filter(BucketConfiguration::isDestructive)
            .map(rule -> Objects.toString(rule.id(), "(unnamed)"))
            .toList(),
        coveringRules.stream().anyMatch(rule -> rule.abortIncompleteMultipartUpload() != null),
        coveringRules.stream()
            .map(LifecycleRule::noncurrentVersionExpiration)
            .filter(
                expiration ->
                    expiration != null
                        && expiration.noncurrentDays() != null
                        && expiration.newerNoncurrentVersions() == null)
            .mapToInt(NoncurrentVersionExpiration::noncurrentDays)
            .min(),
        coveringRules.stream()
            .map(LifecycleRule::expiration)
            .anyMatch(
                expiration ->
                    expiration != null
                        && Boolean.TRUE.equals(expiration.expiredObjectDeleteMarker())));
  }

  private static List<LifecycleRule> readRules(S3Transport transport) {
    return transport.sendRequest(
        SdkHttpMethod.GET,
        "?lifecycle",
        (client, overrides) -> {
          try {
            return client
                .getBucketLifecycleConfiguration(
                    request ->
                        request.bucket(transport.getBucket()).overrideConfiguration(overrides))
                .rules();
          } catch (S3Exception response) {
            if (S3Errors.getCode(response).equals("NoSuchLifecycleConfiguration")) {
              return List.of();
            }
            throw response;
          }
        });
  }

  private static boolean isDestructive(LifecycleRule rule) {
    LifecycleExpiration expiration = rule.expiration();
    return (expiration != null && (expiration.days() != null || expiration.date() != null))
        || rule.transitions().stream()
            .anyMatch(transition -> ARCHIVE_CLASSES.contains(transition.storageClassAsString()));
  }

  private static boolean limitsSize(LifecycleRule rule) {
    LifecycleRuleFilter filter = rule.filter();
    if (filter == null) {
      return false;
    }
    return filter.and() == null
        ? filter.objectSizeGreaterThan() != null || filter.objectSizeLessThan() != null
        : filter.and().objectSizeGreaterThan() != null || filter.and().objectSizeLessThan() != null;
  }

  /** Tablelog tags no object. */
  private static boolean requiresTag(LifecycleRule rule) {
    LifecycleRuleFilter filter = rule.filter();
    return filter != null
        && (filter.tag() != null || (filter.and() != null && !filter.and().tags().isEmpty()));
  }

  @SuppressWarnings("deprecation") // Older rules have a prefix instead of a filter.
  private static String getPrefix(LifecycleRule rule) {
    LifecycleRuleFilter filter = rule.filter();
    if (filter == null) {
      return Objects.toString(rule.prefix(), "");
    }
    return Objects.toString(filter.and() == null ? filter.prefix() : filter.and().prefix(), "");
  }
}
