/**
 * Orders the commits of one table's sequencer, and overlaps their phases.
 *
 * <p>Invariant: an attempt is computed from the files of one committed version, changed by the
 * attempts that precede it in the order. It is sent with that version, or with a later one whose
 * further entries are those attempts or change nothing that it read, and it names every attempt
 * that the version lacks. So the log refuses it unless it lands on exactly the files that it was
 * computed from. Nothing here is durable, and a refused attempt is rolled back by discarding its
 * edits and those of its successors.
 */
@NullMarked
package io.tablelog.sequencer.pipeline;

import org.jspecify.annotations.NullMarked;
