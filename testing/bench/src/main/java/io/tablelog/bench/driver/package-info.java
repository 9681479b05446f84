/** The interface between the load generator and a system under test. */
@NullMarked
package io.tablelog.bench.driver;

import org.jspecify.annotations.NullMarked;
