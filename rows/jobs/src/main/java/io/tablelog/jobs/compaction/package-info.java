/** Planning and committing compactions. */
@NullMarked
package io.tablelog.jobs.compaction;

import org.jspecify.annotations.NullMarked;
