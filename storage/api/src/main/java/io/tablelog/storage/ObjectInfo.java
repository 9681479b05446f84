package io.tablelog.storage;

import java.time.Instant;

/** An object's key, size, and modification time by the store's clock. */
public record ObjectInfo(String key, long byteCount, Instant lastModified) {}
