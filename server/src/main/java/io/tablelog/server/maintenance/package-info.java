/** A server's background work: warm standbys, preloaded indexes and scheduled cleanup. */
@NullMarked
package io.tablelog.server.maintenance;

import org.jspecify.annotations.NullMarked;
