/**
 * The client's implementation. The classes of {@code io.tablelog.client} delegate to the
 * subpackages, whose types may change in any release.
 */
@NullMarked
package io.tablelog.client.internal;

import org.jspecify.annotations.NullMarked;
