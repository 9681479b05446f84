/** Declares and parses options, so that each one is either applied or refused. */
@NullMarked
package io.tablelog.spark.option;

import org.jspecify.annotations.NullMarked;
