package io.tablelog.client;

/**
 * What a replica holds after a copy.
 *
 * @param version the version at which a promotion would continue the table
 * @param oldestVersion no earlier version has been copied whole
 * @param objectCount the data and metadata objects that this copy stored, without log objects
 * @param byteCount their total size
 */
public record BackupResult(long version, long oldestVersion, long objectCount, long byteCount) {}
