/** The embedded DuckDB database, its sessions and its SQL syntax. */
@NullMarked
package io.tablelog.data.engine;

import org.jspecify.annotations.NullMarked;
