/** Reads an Iceberg table with Iceberg's library, and fences it. */
@NullMarked
package io.tablelog.migration.iceberg;

import org.jspecify.annotations.NullMarked;
