package io.tablelog.cli.doctor;

import io.tablelog.storage.s3.BucketConfiguration;
import io.tablelog.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Checks a bucket's lifecycle rules and versioning. */
final class BucketChecks {
  /** A busy table's {@code log_hint} reaches a million versions in 12 days. */
  private static final int MAX_NONCURRENT_DAY_COUNT = 7;

  private BucketChecks() {}

  static void checkConfiguration(S3ObjectStore store, Findings findings) throws IOException {
    CompletableFuture<BucketConfiguration> read = store.readBucketConfiguration();
    findings.runCheck(
        "lifecycle rules",
        name -> checkExpiration(name, read.join()),
        Finding.Status.WARN,
        "Grant s3:GetLifecycleConfiguration, or confirm that no rule expires or archives objects in the warehouse.");
    if (!read.isCompletedExceptionally()) {
      findings.addFinding(checkIncompleteUploads("incomplete uploads", read.join()));
      findings.runCheck(
          "versioning",
          name -> checkVersioning(name, read.join(), store.readIsVersioned().join()),
          Finding.Status.WARN,
          "Grant s3:GetBucketVersioning, or confirm that the bucket keeps no old versions.");
    }
  }

  private static Finding checkExpiration(String name, BucketConfiguration bucket) {
    return bucket.destructiveRuleIds().isEmpty()
        ? Finding.createPass(name, "no rule expires or archives objects in the warehouse")
        : Finding.createFailure(
            name,
            "the rules "
                + bucket.destructiveRuleIds()
                + " expire or archive objects in the warehouse",
            "Exclude the warehouse from these rules. Old data files may be live, and a deleted log object loses commits.");
  }

  private static Finding checkIncompleteUploads(String name, BucketConfiguration bucket) {
    return bucket.abortsIncompleteUploads()
        ? Finding.createPass(name, "a lifecycle rule aborts them")
        : Finding.createWarning(
            name,
            "the parts that a killed writer leaves are never deleted",
            "Add a lifecycle rule with AbortIncompleteMultipartUpload.");
  }

  static Finding checkVersioning(String name, BucketConfiguration bucket, boolean isVersioned) {
    if (!isVersioned) {
      return Finding.createPass(name, "the bucket keeps no old versions");
    }
    if (bucket.noncurrentExpirationDays().isEmpty()) {
      return Finding.createWarning(
          name,
          "old versions stay, so cleanup frees no space and erased rows remain",
          "Add a lifecycle rule with NoncurrentVersionExpiration, and without NewerNoncurrentVersions or a size filter.");
    }
    if (!bucket.removesDeleteMarkers()) {
      return Finding.createWarning(
          name,
          "each deleted object leaves a delete marker forever, and many of those slow listings down",
          "Add a lifecycle rule with ExpiredObjectDeleteMarker.");
    }
    int dayCount = bucket.noncurrentExpirationDays().getAsInt();
    String expiration =
        "old versions expire after " + dayCount + " days, which erasure takes in addition";
    return dayCount <= MAX_NONCURRENT_DAY_COUNT
        ? Finding.createPass(name, expiration)
        : Finding.createWarning(
            name,
            expiration
                + "; a busy table's log_hint then has so many versions that S3 may throttle the bucket",
            "Set NoncurrentDays to at most " + MAX_NONCURRENT_DAY_COUNT + ".");
  }
}
