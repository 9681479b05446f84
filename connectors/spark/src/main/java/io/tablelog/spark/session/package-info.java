/** Connections to a warehouse from drivers and executors. */
@NullMarked
package io.tablelog.spark.session;

import org.jspecify.annotations.NullMarked;
