/** The S3 REST protocol: routing, request bodies, XML, and the timing of injected faults. */
@NullMarked
package io.tablelog.simulator.s3;

import org.jspecify.annotations.NullMarked;
