/** The merge, compaction and import procedures. */
@NullMarked
package io.tablelog.spark.procedure;

import org.jspecify.annotations.NullMarked;
