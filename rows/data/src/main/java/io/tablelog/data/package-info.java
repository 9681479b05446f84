/**
 * Row-level jobs and SQL queries in one process. Start with {@link io.tablelog.data.DataEngine}.
 */
@NullMarked
package io.tablelog.data;

import org.jspecify.annotations.NullMarked;
