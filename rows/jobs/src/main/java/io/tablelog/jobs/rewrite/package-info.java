/** The limits within which a row change redoes what concurrent commits changed. */
@NullMarked
package io.tablelog.jobs.rewrite;

import org.jspecify.annotations.NullMarked;
