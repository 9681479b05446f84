/** Encodes Iceberg's manifests, manifest lists, delete files and table metadata. */
@NullMarked
package io.tablelog.iceberg.metadata;

import org.jspecify.annotations.NullMarked;
