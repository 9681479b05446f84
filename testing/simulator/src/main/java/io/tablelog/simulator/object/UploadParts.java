package io.tablelog.simulator.object;

import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.Futures;
import io.tablelog.simulator.replication.Registers;
import io.tablelog.simulator.replication.Update;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The parts of multipart uploads. Each upload of a part gets a new key, so a repeated one never
 * frees content that a concurrent completion has chosen. Thread-safe.
 */
public final class UploadParts {
  public static final int MAX_PART_NUMBER = 10_000;
  private static final long MIN_PART_BYTES = 5L << 20;

  private final Registers registers;
  private final Lister lister;
  private final BlobStore blobStore;

  /** A part that a client names in its completion request. */
  public record Selection(int partNumber, String etag) {}

  UploadParts(Registers registers, Lister lister, BlobStore blobStore) {
    this.registers = registers;
    this.lister = lister;
    this.blobStore = blobStore;
  }

  CompletableFuture<StoredObject> addPart(String uploadId, int partNumber, StoredObject part) {
    String name =
        String.format(
            Locale.ROOT, "%05d/%019d/%s", partNumber, part.lastModifiedMillis(), UUID.randomUUID());
    return registers
        .updateValue(
            Key.encodeText(getNamespace(uploadId) + name),
            value -> Optional.of(part.replaceValue(value)))
        .thenApply(unused -> part);
  }

  /** Returns the newest upload of each part, by part number. */
  CompletableFuture<NavigableMap<Integer, StoredObject>> listParts(String uploadId) {
    return listPartUploads(uploadId)
        .thenApply(
            listing -> {
              NavigableMap<Integer, StoredObject> parts = new TreeMap<>();
              listing
                  .objects()
                  .forEach((name, part) -> parts.put(Integer.valueOf(name.substring(0, 5)), part));
              return parts;
            });
  }

  /** Deletes all parts, and frees their content except for {@code retainedBlobs}. */
  CompletableFuture<?> deleteParts(String uploadId, List<Blob> retainedBlobs) {
    Set<Blob> retained = Set.copyOf(retainedBlobs);
    return listPartUploads(uploadId)
        .thenCompose(
            listing -> {
              blobStore.releaseBlobs(
                  listing.objects().values().stream()
                      .flatMap(part -> part.blobs().stream())
                      .filter(blob -> !retained.contains(blob))
                      .toList());
              return Futures.collectResults(
                  listing.objects().keySet().stream()
                      .map(name -> deleteKey(Key.encodeText(getNamespace(uploadId) + name)))
                      .toList());
            });
  }

  /** Concatenates the selected parts, without copying their content. */
  static StoredObject assembleObject(
      List<Selection> selections, Map<Integer, StoredObject> parts, Map<String, String> headers) {
    List<Blob> blobs = new ArrayList<>();
    for (int index = 0; index < selections.size(); index++) {
      Selection selection = selections.get(index);
      StoredObject part = parts.get(selection.partNumber());
      if (index > 0 && selection.partNumber() <= selections.get(index - 1).partNumber()) {
        throw S3Error.INVALID_PART_ORDER.createException("The part numbers are not ascending");
      } else if (part == null || !part.etag().equals(selection.etag())) {
        throw S3Error.INVALID_PART.createException(
            "No part %d with ETag %s exists".formatted(selection.partNumber(), selection.etag()));
      } else if (part.size() < MIN_PART_BYTES && index < selections.size() - 1) {
        throw S3Error.ENTITY_TOO_SMALL.createException(
            "Part %d has %d bytes; all but the last need %d"
                .formatted(selection.partNumber(), part.size(), MIN_PART_BYTES));
      }
      blobs.addAll(part.blobs());
    }
    long size = blobs.stream().mapToLong(Blob::size).sum();
    return new StoredObject(size, computeEtag(selections), 0, headers, blobs, Entry.NO_BYTES);
  }

  /** Returns the entity tag of the object that {@code selections} make up. */
  static String computeEtag(List<Selection> selections) {
    MessageDigest md5 = ContentWriter.createMd5();
    for (Selection selection : selections) {
      if (!selection.etag().matches("[0-9a-f]{32}")) {
        throw S3Error.INVALID_PART.createException("Invalid part ETag " + selection.etag());
      }
      md5.update(HexFormat.of().parseHex(selection.etag()));
    }
    return HexFormat.of().formatHex(md5.digest()) + "-" + selections.size();
  }

  private CompletableFuture<Update> deleteKey(Key key) {
    return registers.updateValue(
        key, value -> Optional.of(value.withDeletion(System.currentTimeMillis())));
  }

  private CompletableFuture<Listing> listPartUploads(String uploadId) {
    return lister.listNamespace(
        getNamespace(uploadId), new Listing.Query("", "", "", Integer.MAX_VALUE));
  }

  private static String getNamespace(String uploadId) {
    return "p/" + uploadId + "/";
  }
}
