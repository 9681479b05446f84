/** Predicates, and the conservative evaluator that scans and conflict checks share. */
@NullMarked
package io.tablelog.core.expression;

import org.jspecify.annotations.NullMarked;
