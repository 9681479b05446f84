/** Serves the Iceberg catalog over HTTP. */
@NullMarked
package io.tablelog.server.iceberg;

import org.jspecify.annotations.NullMarked;
