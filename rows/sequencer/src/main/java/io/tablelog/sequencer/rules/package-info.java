/**
 * Decides what each upsert and delete does to its key. The rules are pure: they do no I/O, and know
 * neither files nor the values of ordinary columns.
 *
 * <p>The invariant: applying batches one after another to the same {@link
 * io.tablelog.sequencer.rules.KeyStates} gives the same rows, marker effects and counts as
 * committing each batch by itself and loading the states again. So no result depends on how batches
 * are grouped, or on how keys are divided among threads.
 */
@NullMarked
package io.tablelog.sequencer.rules;

import org.jspecify.annotations.NullMarked;
