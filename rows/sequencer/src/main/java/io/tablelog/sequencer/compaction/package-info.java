/**
 * Merges the small files that a sequencer has written.
 *
 * <p>Invariant: a merge copies committed files, and then takes a position in the sequencer's order.
 * At that position, its outputs have exactly the live rows of its inputs, because their vectors
 * delete whatever the preceding attempts have deleted since the copy. So merges and groups never
 * refuse each other.
 */
@NullMarked
package io.tablelog.sequencer.compaction;

import org.jspecify.annotations.NullMarked;
