/** A read-only Iceberg catalog, with exported manifests and scan planning. */
@NullMarked
package io.tablelog.iceberg;

import org.jspecify.annotations.NullMarked;
