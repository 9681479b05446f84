/** Expires leases and old versions, and deletes the objects that nothing can reach. */
@NullMarked
package io.tablelog.core.cleanup;

import org.jspecify.annotations.NullMarked;
