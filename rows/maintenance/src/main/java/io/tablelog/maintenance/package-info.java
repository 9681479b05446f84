/** The worker that keeps tables compacted and purged, and its supervision as a child process. */
@NullMarked
package io.tablelog.maintenance;

import org.jspecify.annotations.NullMarked;
