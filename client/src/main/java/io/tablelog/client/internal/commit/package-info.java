/**
 * Builds and sends commit requests. A commit holds its lease from before its first upload until its
 * outcome is known.
 */
@NullMarked
package io.tablelog.client.internal.commit;

import org.jspecify.annotations.NullMarked;
