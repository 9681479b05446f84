/** What a server measures, for Prometheus and for the status page. */
@NullMarked
package io.tablelog.server.metrics;

import org.jspecify.annotations.NullMarked;
