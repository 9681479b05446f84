/** The row-level change feed, which is computed from the log, deletion vectors and row ids. */
@NullMarked
package io.tablelog.jobs.feed;

import org.jspecify.annotations.NullMarked;
