/** The Spark catalog and its tables. */
@NullMarked
package io.tablelog.spark;

import org.jspecify.annotations.NullMarked;
