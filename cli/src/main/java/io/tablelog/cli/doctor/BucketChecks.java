package io.tablelog.cli.doctor;

import io.tablelog.storage.s3.BucketConfiguration;
import io.tablelog.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Checks a bucket's lifecycle rules and versioning. */
final class BucketChecks {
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

  private static Finding checkVersioning(
      String name, BucketConfiguration bucket, boolean isVersioned) {
    if (!isVersioned) {
      return Finding.createPass(name, "the bucket keeps no old versions");
    }
    return bucket.noncurrentExpirationDays().isPresent()
        ? Finding.createPass(
            name,
            "old versions expire after "
                + bucket.noncurrentExpirationDays().getAsInt()
                + " days, which erasure takes in addition")
        : Finding.createWarning(
            name,
            "old versions stay, so cleanup frees no space and erased rows remain",
            "Add a lifecycle rule with NoncurrentVersionExpiration and without NewerNoncurrentVersions.");
  }
}
