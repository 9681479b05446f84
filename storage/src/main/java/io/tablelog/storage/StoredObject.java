package io.tablelog.storage;

import java.time.Instant;

/** An object's content, and its modification time by the store's clock. */
public record StoredObject(byte[] bytes, Instant lastModified) {}
