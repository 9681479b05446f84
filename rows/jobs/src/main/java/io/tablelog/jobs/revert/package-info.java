/** Undoes the row changes of one commit, and keeps those of all others. */
@NullMarked
package io.tablelog.jobs.revert;

import org.jspecify.annotations.NullMarked;
