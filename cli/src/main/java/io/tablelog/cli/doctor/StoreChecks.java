package io.tablelog.cli.doctor;

import static io.tablelog.cli.doctor.Finding.Status.FAIL;
import static io.tablelog.cli.doctor.Finding.Status.WARN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import io.tablelog.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks what Tablelog needs from any store, with probe objects that it deletes afterwards. */
final class StoreChecks {
  private static final int RACING_WRITER_COUNT = 8;
  private static final int LATENCY_SAMPLE_COUNT = 11;
  private static final int MULTIPART_BYTE_COUNT = 9 << 20;

  /** Leaves a PUT two seconds of the lag that time travel tolerates. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(3);

  private static final long MAX_GET_MILLIS = 100;
  private static final long MAX_PUT_MILLIS = 200;
  private static final String CREATE_FIX =
      "Use a service that enforces If-None-Match: *, with no proxy that drops the header, or a file system with hard links.";
  private static final String REPLACE_FIX =
      "Erasure needs If-Match on PUT; use a service version that enforces it.";
  private static final String LISTING_FIX =
      "Use a service whose listings are sorted, show new objects at once, and honour start-after.";
  private static final String WRITE_FIX =
      "A writer needs s3:PutObject, and kms:GenerateDataKey with SSE-KMS. If a policy requires encryption or ACL headers, set TABLELOG_S3_ENCRYPTION, TABLELOG_S3_KMS_KEY_ID or TABLELOG_S3_ACL. A directory must be writable.";

  private final ObjectStore store;
  private final String directory;
  private final String probeKey;
  private final Findings findings;

  /** {@code directory} has the layout of a table, so that the same access policies apply. */
  StoreChecks(ObjectStore store, String directory, Findings findings) {
    this.store = store;
    this.directory = directory;
    this.probeKey = directory + "/data/doctor-" + UUID.randomUUID();
    this.findings = findings;
  }

  /** Returns whether the store answers reads, without which no other check is meaningful. */
  boolean checkReads() throws IOException {
    boolean isReadable =
        findings.runCheck(
            "read",
            this::readAbsentKey,
            FAIL,
            "Check the bucket's name, AWS_REGION and the credentials. Grant s3:GetObject and s3:ListBucket. For a Requester Pays bucket, set TABLELOG_S3_REQUESTER_PAYS=true.");
    if (isReadable) {
      findings.runCheck("list", this::listDirectory, FAIL, "Grant s3:ListBucket on the bucket.");
    }
    return isReadable;
  }

  void checkWrites() throws IOException {
    if (!findings.runCheck("write", this::writeProbe, FAIL, WRITE_FIX)) {
      return;
    }
    if (store instanceof S3ObjectStore bucket) {
      findings.runCheck("encryption", name -> checkBucketKey(name, bucket), WARN, WRITE_FIX);
    }
    findings.runCheck("clock", this::compareClocks, FAIL, WRITE_FIX);
    findings.runCheck("latency", this::measureLatency, WARN, WRITE_FIX);
    findings.runCheck(
        "large upload",
        this::uploadLargeFile,
        FAIL,
        "With SSE-KMS, a multipart upload also needs kms:Decrypt. On MinIO, a policy that requires encryption headers denies the parts; use the bucket's default encryption instead.");
    boolean isDeleted =
        findings.runCheck(
            "delete",
            this::deleteProbe,
            WARN,
            "Servers and cleanup need s3:DeleteObject (docs/reference/operations.md); writers do not. Delete "
                + store.getLocation(probeKey)
                + " with such a role.");
    findings.runCheck("create-if-absent", this::raceCreates, FAIL, CREATE_FIX);
    findings.runCheck(
        "conditional replace", name -> replaceProbe(name, isDeleted), FAIL, REPLACE_FIX);
    if (isDeleted) {
      store.deleteObjects(List.of(probeKey)).join();
      findings.runCheck("listing order", this::checkListingOrder, FAIL, LISTING_FIX);
    }
  }

  private Finding checkListingOrder(String name) {
    List<String> keys = Stream.of("-b", "-c", "-a").map(probeKey::concat).toList();
    try {
      keys.forEach(key -> store.putObject(key, createContent()).join());
      List<ObjectInfo> listed = store.listObjects(probeKey, keys.get(2)).join().objects();
      return listed.stream().map(ObjectInfo::key).toList().equals(keys.subList(0, 2))
          ? Finding.createPass(name, "a listing is sorted, and starts after a given key")
          : Finding.createFailure(
              name, "a listing has other keys or another order than expected", LISTING_FIX);
    } finally {
      store.deleteObjects(keys).join();
    }
  }

  private Finding checkBucketKey(String name, S3ObjectStore bucket) {
    return bucket.readLacksBucketKey(probeKey).join()
        ? Finding.createWarning(
            name,
            "new objects have SSE-KMS without a Bucket Key, so each request calls KMS, which charges for it and may throttle it",
            "Set BucketKeyEnabled in the bucket's default encryption.")
        : Finding.createPass(name, "new objects have no SSE-KMS, or a Bucket Key");
  }

  private Finding readAbsentKey(String name) {
    return store.getObject(probeKey).join().isEmpty()
        ? Finding.createPass(name, "an absent key is reported as absent")
        : Finding.createFailure(
            name,
            "a key that was never written has content",
            "Check that the endpoint is an S3 service.");
  }

  private Finding listDirectory(String name) {
    store.listObjects(probeKey, "").join();
    return Finding.createPass(name, store.getLocation(directory) + " can be listed");
  }

  private Finding writeProbe(String name) {
    byte[] content = createContent();
    store.putObject(probeKey, content).join();
    return store
            .getObject(probeKey)
            .join()
            .filter(object -> Arrays.equals(object.bytes(), content))
            .isPresent()
        ? Finding.createPass(name, "a new object is readable at once")
        : Finding.createFailure(
            name,
            "a read after a write did not return its content",
            "Use a strongly consistent service, with no cache in front of it.");
  }

  private Finding compareClocks(String name) {
    Instant startTime = Instant.now();
    store.putObject(probeKey, createContent()).join();
    Instant endTime = Instant.now();
    Instant storeTime = readProbe().lastModified();
    // The duration of a slow PUT is no difference of the clocks.
    Duration skew =
        Collections.max(
            List.of(
                Duration.ZERO,
                Duration.between(storeTime, startTime),
                Duration.between(endTime, storeTime)));
    String detail = "this machine and the store differ by about " + skew.toSeconds() + " s";
    return skew.compareTo(MAX_CLOCK_SKEW) <= 0
        ? Finding.createPass(name, detail)
        : Finding.createFailure(
            name,
            detail,
            "Synchronize this machine's clock with NTP. Commits get its time, and cleanup stops when the clocks disagree.");
  }

  private Finding measureLatency(String name) {
    long getMillis = measureMedianMillis(() -> store.getObject(probeKey));
    long putMillis = measureMedianMillis(() -> store.putObject(probeKey, createContent()));
    String detail = "median GET " + getMillis + " ms, PUT " + putMillis + " ms";
    return getMillis <= MAX_GET_MILLIS && putMillis <= MAX_PUT_MILLIS
        ? Finding.createPass(name, detail)
        : Finding.createWarning(
            name,
            detail,
            "Every commit waits for a PUT. Run servers and jobs in the bucket's region, and avoid a proxy.");
  }

  private Finding uploadLargeFile(String name) throws IOException {
    Path file = Files.createTempFile("tablelog-doctor-", null);
    try {
      store.uploadFile(probeKey, Files.write(file, new byte[MULTIPART_BYTE_COUNT])).join();
    } finally {
      Files.delete(file);
    }
    return Finding.createPass(name, (MULTIPART_BYTE_COUNT >> 20) + " MiB were uploaded");
  }

  private Finding deleteProbe(String name) {
    store.deleteObjects(List.of(probeKey)).join();
    return Finding.createPass(name, "objects under data/ can be deleted");
  }

  /** Without the permission to delete, the probe still exists, and then no create may succeed. */
  private Finding raceCreates(String name) {
    int allowedCount = store.headObject(probeKey).join().isPresent() ? 0 : 1;
    List<CompletableFuture<CreateResult>> creates =
        Stream.generate(() -> store.createIfAbsent(probeKey, createContent()))
            .limit(RACING_WRITER_COUNT)
            .toList();
    long createdCount =
        creates.stream().filter(create -> create.join() == CreateResult.CREATED).count();
    String detail =
        "%d of %d concurrent creates of one key succeeded"
            .formatted(createdCount, RACING_WRITER_COUNT);
    boolean isEnforced =
        createdCount <= allowedCount
            && store.createIfAbsent(probeKey, createContent()).join()
                == CreateResult.ALREADY_EXISTS;
    return isEnforced
        ? Finding.createPass(name, detail)
        : Finding.createFailure(name, detail, CREATE_FIX);
  }

  private Finding replaceProbe(String name, boolean canDelete) {
    store.putObject(probeKey, createContent()).join();
    String etag = readProbe().etag();
    BooleanSupplier replace = () -> store.replaceIfMatch(probeKey, createContent(), etag).join();
    boolean acceptsCurrentEtag = replace.getAsBoolean();
    boolean acceptsOutdatedEtag = replace.getAsBoolean();
    if (!acceptsCurrentEtag || acceptsOutdatedEtag) {
      return Finding.createFailure(name, "the store does not compare the ETag", REPLACE_FIX);
    }
    if (canDelete) {
      store.deleteObjects(List.of(probeKey)).join();
      if (replace.getAsBoolean()) {
        return Finding.createWarning(name, "the store recreated a deleted object", REPLACE_FIX);
      }
    }
    return Finding.createPass(name, "an outdated ETag is refused");
  }

  private StoredObject readProbe() {
    return store
        .getObject(probeKey)
        .thenApply(found -> found.orElseThrow(() -> new ObjectNotFoundException(probeKey)))
        .join();
  }

  private static long measureMedianMillis(Supplier<CompletableFuture<?>> request) {
    long[] millis = new long[LATENCY_SAMPLE_COUNT];
    for (int index = 0; index < millis.length; index++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      request.get().join();
      millis[index] = stopwatch.elapsed().toMillis();
    }
    Arrays.sort(millis);
    return millis[millis.length / 2];
  }

  private static byte[] createContent() {
    return UUID.randomUUID().toString().getBytes(UTF_8);
  }
}
