/** The storage nodes and table servers that a run uses. */
@NullMarked
package io.tablelog.bench.environment;

import org.jspecify.annotations.NullMarked;
