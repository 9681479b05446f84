/** Upserts and deletes by primary key, and the sequencer that commits them in groups. */
@NullMarked
package io.tablelog.sequencer;

import org.jspecify.annotations.NullMarked;
