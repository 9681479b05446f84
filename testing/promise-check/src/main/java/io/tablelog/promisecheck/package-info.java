/** Runs client processes against a cluster with faults, and checks their recorded history. */
@NullMarked
package io.tablelog.promisecheck;

import org.jspecify.annotations.NullMarked;
