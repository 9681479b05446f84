/** The set of live files: staged file lists, the in-memory index and its checkpoints. */
@NullMarked
package io.tablelog.core.index;

import org.jspecify.annotations.NullMarked;
