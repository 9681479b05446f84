/** Finds the stored rows and the delete markers of primary keys. */
@NullMarked
package io.tablelog.sequencer.index;

import org.jspecify.annotations.NullMarked;
