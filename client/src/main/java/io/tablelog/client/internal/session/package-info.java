/**
 * The reads of one table handle. A handle stays with one incarnation, and never reads a head that
 * is older than a version which it has seen.
 */
@NullMarked
package io.tablelog.client.internal.session;

import org.jspecify.annotations.NullMarked;
