package io.tablelog.server.iceberg;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.ReadResponse;
import java.util.List;
import org.apache.iceberg.TableMetadata;

/**
 * One version as an Iceberg table. Immutable.
 *
 * @param leaseId protects the exported objects, and pins this version
 * @param fullManifests those that later exports reuse
 * @param recentFiles the files of the one manifest that is still growing
 */
record Export(
    ReadResponse version,
    IcebergLayout layout,
    long leaseId,
    List<Manifest> fullManifests,
    List<DataFile> recentFiles,
    TableMetadata metadata) {}
