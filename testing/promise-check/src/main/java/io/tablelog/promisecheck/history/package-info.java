/** The record of what clients sent and received; it uses no product type. */
@NullMarked
package io.tablelog.promisecheck.history;

import org.jspecify.annotations.NullMarked;
