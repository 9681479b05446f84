package io.tablelog.server.iceberg;

import io.tablelog.core.message.ReadResponse;

/**
 * One version as an Iceberg table. Immutable.
 *
 * @param lease protects the exported objects, and pins this version
 * @param loadResponse the JSON of a LoadTableResult
 */
record Export(
    ReadResponse version,
    IcebergLayout layout,
    ExportLease lease,
    PositionDeletes positionDeletes,
    ManifestSet dataManifests,
    ManifestSet deleteManifests,
    byte[] loadResponse) {}
