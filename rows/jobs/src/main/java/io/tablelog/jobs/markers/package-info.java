/**
 * Writes, reads and replaces {@link io.tablelog.core.file.MarkerFiles delete markers}, for change
 * batches, statements and maintenance alike.
 *
 * <p>The invariant: of a key's stored markers, the highest is the value of its last delete. So a
 * commit that leaves a lower marker removes the higher ones, and no reader needs their order.
 */
@NullMarked
package io.tablelog.jobs.markers;

import org.jspecify.annotations.NullMarked;
