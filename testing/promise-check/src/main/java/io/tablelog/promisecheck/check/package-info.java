/** The rules that a history must satisfy; they use no product type. */
@NullMarked
package io.tablelog.promisecheck.check;

import org.jspecify.annotations.NullMarked;
