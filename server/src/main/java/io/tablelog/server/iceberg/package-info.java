/** A read-only Iceberg REST catalog, with exported manifests and scan planning. */
@NullMarked
package io.tablelog.server.iceberg;

import org.jspecify.annotations.NullMarked;
