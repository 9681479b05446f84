/** The demo: streams, a merge, dashboards and cleanup on a local cluster with faults. */
@NullMarked
package io.tablelog.cli.demo;

import org.jspecify.annotations.NullMarked;
