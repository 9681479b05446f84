package io.tablelog.simulator.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.Registers;
import io.tablelog.simulator.replication.Update;
import io.tablelog.simulator.replication.Value;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Multipart uploads. Completion first records the chosen parts, and then writes the object with a
 * tag of the upload, so any node can finish or repeat it and the object is written at most once.
 * Thread-safe.
 */
public final class MultipartUploads {
  private static final char ID_SEPARATOR = '\0';

  private final Registers registers;
  private final Lister lister;
  private final ObjectOperations objects;
  private final UploadParts parts;

  /** An upload that is neither completed nor aborted. */
  public record OpenUpload(String key, String uploadId, long initiatedMillis) {}

  MultipartUploads(
      Registers registers, Lister lister, ObjectOperations objects, UploadParts parts) {
    this.registers = registers;
    this.lister = lister;
    this.objects = objects;
    this.parts = parts;
  }

  /** Starts an upload and returns its id. Ids sort by creation time. */
  public CompletableFuture<String> createUpload(ObjectName name, Map<String, String> headers) {
    String uploadId = Long.toHexString(System.currentTimeMillis()) + "-" + UUID.randomUUID();
    Upload upload = new Upload(Upload.State.OPEN, StoredObject.createEmpty(headers), 0);
    return registers
        .updateValue(getUploadKey(name, uploadId), value -> Optional.of(upload.replaceValue(value)))
        .thenApply(unused -> uploadId);
  }

  /** Adds finished content, which is not inline, as a part. */
  public CompletableFuture<StoredObject> addPart(
      ObjectName name, String uploadId, int partNumber, StoredObject part) {
    return checkUploadIsOpen(name, uploadId)
        .thenCompose(unused -> parts.addPart(uploadId, partNumber, part));
  }

  public CompletableFuture<NavigableMap<Integer, StoredObject>> listParts(
      ObjectName name, String uploadId) {
    return checkUploadIsOpen(name, uploadId).thenCompose(unused -> parts.listParts(uploadId));
  }

  /** Returns the open uploads of the keys under a prefix, ordered by key and creation time. */
  public CompletableFuture<List<OpenUpload>> listUploads(ObjectName prefix) {
    Listing.Query query = new Listing.Query(prefix.key(), "", "", Integer.MAX_VALUE);
    return lister
        .listNamespace(getNamespace(prefix.bucket()), query)
        .thenApply(
            listing ->
                listing.objects().entrySet().stream()
                    .filter(
                        entry -> Upload.decodeObject(entry.getValue()).state() == Upload.State.OPEN)
                    .map(entry -> parseOpenUpload(entry.getKey(), entry.getValue()))
                    .toList());
  }

  public CompletableFuture<?> abortUpload(ObjectName name, String uploadId) {
    return changeUpload(
            name,
            uploadId,
            Upload.State.OPEN,
            value -> value.withDeletion(System.currentTimeMillis()))
        .thenCompose(
            update -> {
              if (!update.isApplied()) {
                throw createNoSuchUpload(uploadId);
              }
              return parts.deleteParts(uploadId, List.of());
            });
  }

  /** Completes an upload and returns the object. Repeating a completed request succeeds. */
  public CompletableFuture<StoredObject> completeUpload(
      ObjectName name,
      String uploadId,
      List<UploadParts.Selection> selections,
      Precondition precondition) {
    return readUpload(name, uploadId)
        .thenCompose(
            upload ->
                upload.state() == Upload.State.OPEN
                    ? chooseParts(name, uploadId, upload, selections, precondition)
                    : completedFuture(upload))
        .thenCompose(
            upload -> {
              if (!upload.object().etag().equals(UploadParts.computeEtag(selections))) {
                throw createNoSuchUpload(uploadId);
              }
              return upload.state() == Upload.State.COMPLETED
                  ? completedFuture(upload.object())
                  : publishObject(name, uploadId, upload, precondition);
            });
  }

  private CompletableFuture<Upload> chooseParts(
      ObjectName name,
      String uploadId,
      Upload upload,
      List<UploadParts.Selection> selections,
      Precondition precondition) {
    return parts
        .listParts(uploadId)
        .thenCombine(
            registers.readValue(name.getRegisterKey(), false),
            (uploadedParts, target) -> {
              StoredObject object =
                  UploadParts.assembleObject(selections, uploadedParts, upload.object().headers());
              if (!precondition.isSatisfied(target)) {
                throw precondition.createFailure(name, target);
              }
              return new Upload(Upload.State.COMPLETING, object, target.version());
            })
        .thenCompose(
            chosen -> changeUpload(name, uploadId, Upload.State.OPEN, chosen::replaceValue))
        .thenApply(update -> decodeUpload(uploadId, update.current()));
  }

  private CompletableFuture<StoredObject> publishObject(
      ObjectName name, String uploadId, Upload upload, Precondition precondition) {
    StoredObject object = upload.object();
    Upload completed = new Upload(Upload.State.COMPLETED, object, upload.targetVersion());
    // As on S3, the object has the time of the upload's start, with which its id begins.
    long initiatedMillis = Long.parseLong(uploadId.substring(0, uploadId.indexOf('-')), 16);
    long tag = Hashing.sha256().hashString(uploadId, UTF_8).asLong();
    Predicate<Value> isPublished = value -> value.hasTaggedWrite(tag, upload.targetVersion());
    return objects
        .updateObject(
            name,
            isPublished.negate().and(precondition::isSatisfied),
            value -> object.replaceValue(value, tag, initiatedMillis))
        .thenCompose(
            update -> {
              if (!update.isApplied() && !isPublished.test(update.current())) {
                throw precondition.createFailure(name, update.current());
              }
              return changeUpload(name, uploadId, Upload.State.COMPLETING, completed::replaceValue);
            })
        .thenCompose(unused -> parts.deleteParts(uploadId, object.blobs()))
        .thenApply(unused -> object);
  }

  private CompletableFuture<Update> changeUpload(
      ObjectName name, String uploadId, Upload.State expectedState, UnaryOperator<Value> change) {
    return registers.updateValue(
        getUploadKey(name, uploadId),
        value ->
            Upload.decodeValue(value)
                .filter(upload -> upload.state() == expectedState)
                .map(upload -> change.apply(value)));
  }

  private CompletableFuture<Void> checkUploadIsOpen(ObjectName name, String uploadId) {
    return readUpload(name, uploadId)
        .thenAccept(
            upload -> {
              if (upload.state() != Upload.State.OPEN) {
                throw createNoSuchUpload(uploadId);
              }
            });
  }

  private CompletableFuture<Upload> readUpload(ObjectName name, String uploadId) {
    return registers
        .readValue(getUploadKey(name, uploadId), true)
        .thenApply(value -> decodeUpload(uploadId, value));
  }

  private static Upload decodeUpload(String uploadId, Value value) {
    return Upload.decodeValue(value).orElseThrow(() -> createNoSuchUpload(uploadId));
  }

  private static OpenUpload parseOpenUpload(String name, StoredObject stored) {
    int separator = name.lastIndexOf(ID_SEPARATOR);
    return new OpenUpload(
        name.substring(0, separator), name.substring(separator + 1), stored.lastModifiedMillis());
  }

  private static S3Exception createNoSuchUpload(String uploadId) {
    return S3Error.NO_SUCH_UPLOAD.createException(
        "Upload %s does not exist, or is completed or aborted".formatted(uploadId));
  }

  private static String getNamespace(String bucket) {
    return "u/" + bucket + "/";
  }

  private static Key getUploadKey(ObjectName name, String uploadId) {
    return Key.encodeText(getNamespace(name.bucket()) + name.key() + ID_SEPARATOR + uploadId);
  }
}
