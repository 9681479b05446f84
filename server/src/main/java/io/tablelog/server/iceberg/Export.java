package io.tablelog.server.iceberg;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.ReadResponse;
import java.util.List;

/**
 * One version as an Iceberg table. Immutable.
 *
 * @param lease protects the exported objects, and pins this version
 * @param fullManifests those that later exports reuse
 * @param recentFiles the files of the one manifest that is still growing
 * @param loadResponse the JSON of a LoadTableResult
 */
record Export(
    ReadResponse version,
    IcebergLayout layout,
    ExportLease lease,
    List<Manifest> fullManifests,
    List<DataFile> recentFiles,
    byte[] loadResponse) {}
