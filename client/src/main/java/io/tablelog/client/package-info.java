/** The public API: catalogs, tables, snapshots and transactions, direct or through servers. */
@NullMarked
package io.tablelog.client;

import org.jspecify.annotations.NullMarked;
