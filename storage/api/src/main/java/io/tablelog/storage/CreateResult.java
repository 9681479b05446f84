package io.tablelog.storage;

/** The outcome of {@link ObjectStore#createIfAbsent}. */
public enum CreateResult {
  /** This request created the object, and the object is durable. */
  CREATED,
  /** The key exists. An earlier request of the same caller may have created it. */
  ALREADY_EXISTS,
  /** The request may have taken effect, or may take effect at any later time. */
  UNKNOWN
}
