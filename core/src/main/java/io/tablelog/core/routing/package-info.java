/** Chooses the server for each request, fails over, and retries until a deadline. */
@NullMarked
package io.tablelog.core.routing;

import org.jspecify.annotations.NullMarked;
