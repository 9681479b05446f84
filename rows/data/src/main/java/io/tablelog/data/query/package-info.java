/** SQL queries over table snapshots. */
@NullMarked
package io.tablelog.data.query;

import org.jspecify.annotations.NullMarked;
