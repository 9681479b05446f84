/** Copy-on-write transactions that redo only what concurrent commits changed. */
@NullMarked
package io.tablelog.jobs.rewrite;

import org.jspecify.annotations.NullMarked;
