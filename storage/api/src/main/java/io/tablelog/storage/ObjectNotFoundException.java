package io.tablelog.storage;

/** The store confirmed that a required object is absent. */
public final class ObjectNotFoundException extends StorageException {
  private static final long serialVersionUID = 1L;

  public ObjectNotFoundException(String key) {
    super("Object does not exist: " + key, false);
  }
}
