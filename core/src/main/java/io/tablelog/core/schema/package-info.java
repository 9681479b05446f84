/** Column types, schemas, their evolution, and the order-preserving encoding of values. */
@NullMarked
package io.tablelog.core.schema;

import org.jspecify.annotations.NullMarked;
