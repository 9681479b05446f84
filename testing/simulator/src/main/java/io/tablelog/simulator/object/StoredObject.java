package io.tablelog.simulator.object;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replication.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An object, or a part of a multipart upload.
 *
 * @param etag without quotes
 * @param headers the headers to return with it, such as its content type and checksum
 * @param blobs its content in order, unless that is inline
 * @param inlineContent its content if it has no blobs; empty when only metadata was read
 */
public record StoredObject(
    long size,
    String etag,
    long lastModifiedMillis,
    Map<String, String> headers,
    List<Blob> blobs,
    byte[] inlineContent) {
  private static final String EMPTY_ETAG = "d41d8cd98f00b204e9800998ecf8427e";

  static StoredObject createEmpty(Map<String, String> headers) {
    return new StoredObject(
        0, EMPTY_ETAG, System.currentTimeMillis(), headers, List.of(), Entry.NO_BYTES);
  }

  public String getQuotedEtag() {
    return '"' + etag + '"';
  }

  /** Returns whether a header value, which is a list of entity tags or {@code *}, matches. */
  public boolean matchesEtag(String condition) {
    return Arrays.stream(condition.split(","))
        .map(tag -> tag.strip().replace("\"", ""))
        .anyMatch(tag -> tag.equals("*") || tag.equals(etag));
  }

  /** Returns the value that replaces {@code current} with this object, modified now. */
  Value replaceValue(Value current) {
    return replaceValue(
        current, ThreadLocalRandom.current().nextLong(), System.currentTimeMillis());
  }

  Value replaceValue(Value current, long tag, long modifiedMillis) {
    StoredObject modified =
        new StoredObject(size, etag, modifiedMillis, headers, blobs, inlineContent);
    return current.withTaggedContent(tag, modified.encodeMetadata(), inlineContent);
  }

  byte[] encodeMetadata() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeLong(size);
    output.writeUTF(etag);
    output.writeLong(lastModifiedMillis);
    output.writeShort(headers.size());
    headers.forEach(
        (name, value) -> {
          output.writeUTF(name);
          output.writeUTF(value);
        });
    output.writeShort(blobs.size());
    for (Blob blob : blobs) {
      output.writeLong(blob.id().getMostSignificantBits());
      output.writeLong(blob.id().getLeastSignificantBits());
      output.writeLong(blob.size());
    }
    return output.toByteArray();
  }

  static Optional<StoredObject> decodeValue(Value value) {
    if (!value.isPresent()) {
      return Optional.empty();
    }
    ByteArrayDataInput input = ByteStreams.newDataInput(value.metadata());
    long size = input.readLong();
    String etag = input.readUTF();
    long lastModifiedMillis = input.readLong();
    Map<String, String> headers = new HashMap<>();
    for (int remaining = input.readShort(); remaining > 0; remaining--) {
      headers.put(input.readUTF(), input.readUTF());
    }
    List<Blob> blobs = new ArrayList<>();
    for (int remaining = input.readShort(); remaining > 0; remaining--) {
      blobs.add(new Blob(new UUID(input.readLong(), input.readLong()), input.readLong()));
    }
    return Optional.of(
        new StoredObject(size, etag, lastModifiedMillis, headers, blobs, value.body()));
  }
}
