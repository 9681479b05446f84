/** The client processes, which use only the public API. */
@NullMarked
package io.tablelog.promisecheck.workload;

import org.jspecify.annotations.NullMarked;
