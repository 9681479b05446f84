/**
 * Takes batches to a sequencer. A batch is reported as refused only if no copy of it can still
 * commit.
 */
@NullMarked
package io.tablelog.client.internal.sequencing;

import org.jspecify.annotations.NullMarked;
