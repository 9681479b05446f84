package io.tablelog.iceberg.write;

import io.tablelog.core.state.StagedObject;

/** A staged object does not exist. Cleanup may have deleted it after another request's commit. */
final class MissingObjectException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String key;

  MissingObjectException(String key, String location) {
    super(location + " does not exist");
    this.key = key;
  }

  StagedObject getObject() {
    return StagedObject.parseKey(key).orElseThrow();
  }
}
