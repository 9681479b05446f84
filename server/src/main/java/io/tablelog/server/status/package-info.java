/** The status page, its JSON, and the Prometheus endpoint. */
@NullMarked
package io.tablelog.server.status;

import org.jspecify.annotations.NullMarked;
