/** The processes, proxies and faults of a run. */
@NullMarked
package io.tablelog.promisecheck.fault;

import org.jspecify.annotations.NullMarked;
