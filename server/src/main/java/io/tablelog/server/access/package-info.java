/** Tokens, per-table rights and TLS keys. */
@NullMarked
package io.tablelog.server.access;

import org.jspecify.annotations.NullMarked;
