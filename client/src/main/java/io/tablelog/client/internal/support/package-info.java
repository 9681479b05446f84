/**
 * What the other internal packages share: settings, temporary files, blocking calls and the mapping
 * of failures. Every failure that leaves the client passes through {@code Failures}.
 */
@NullMarked
package io.tablelog.client.internal.support;

import org.jspecify.annotations.NullMarked;
