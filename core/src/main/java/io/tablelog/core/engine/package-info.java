/** Serves one table, or all tables of a warehouse, from the object store. */
@NullMarked
package io.tablelog.core.engine;

import org.jspecify.annotations.NullMarked;
