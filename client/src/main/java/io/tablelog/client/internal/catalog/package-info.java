/**
 * The names of tables and views, and their history. A table's own log decides its name, and the
 * warehouse's catalog is an index of those logs.
 */
@NullMarked
package io.tablelog.client.internal.catalog;

import org.jspecify.annotations.NullMarked;
