/**
 * Chooses between servers and this process's engines. A client commits only through servers that
 * use its own store.
 */
@NullMarked
package io.tablelog.client.internal.connection;

import org.jspecify.annotations.NullMarked;
