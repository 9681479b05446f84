package io.tablelog.simulator.object;

import static java.util.Objects.requireNonNull;

import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replication.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The replicated state of a multipart upload.
 *
 * @param object when open, the future object's headers; afterwards, the assembled object
 * @param targetVersion when completing, a version of the target key from before the object is
 *     written
 */
record Upload(State state, StoredObject object, long targetVersion) {
  private static final String STATE_HEADER = ":state";
  private static final String TARGET_VERSION_HEADER = ":target-version";

  enum State {
    OPEN,
    /** The parts are chosen, and the target key may refer to them. */
    COMPLETING,
    COMPLETED
  }

  Value replaceValue(Value current) {
    Map<String, String> headers = new HashMap<>(object.headers());
    headers.put(STATE_HEADER, state.name());
    headers.put(TARGET_VERSION_HEADER, Long.toString(targetVersion));
    return replaceHeaders(object, headers).replaceValue(current);
  }

  static Upload decodeObject(StoredObject stored) {
    Map<String, String> headers = new HashMap<>(stored.headers());
    State state = State.valueOf(requireNonNull(headers.remove(STATE_HEADER)));
    long targetVersion = Long.parseLong(requireNonNull(headers.remove(TARGET_VERSION_HEADER)));
    return new Upload(state, replaceHeaders(stored, headers), targetVersion);
  }

  static Optional<Upload> decodeValue(Value value) {
    return StoredObject.decodeValue(value).map(Upload::decodeObject);
  }

  private static StoredObject replaceHeaders(StoredObject object, Map<String, String> headers) {
    return new StoredObject(
        object.size(),
        object.etag(),
        object.lastModifiedMillis(),
        headers,
        object.blobs(),
        Entry.NO_BYTES);
  }
}
