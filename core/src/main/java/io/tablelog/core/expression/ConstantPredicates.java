package io.tablelog.core.expression;

import java.util.List;

/**
 * The constants that {@link BoundPredicate} inherits. Declared there, they could deadlock class
 * initialization, because an interface with default methods is initialized with its subtypes.
 */
public sealed interface ConstantPredicates permits BoundPredicate {
  BoundPredicate ALWAYS_TRUE = new BoundPredicate.And(List.of());
  BoundPredicate ALWAYS_FALSE = new BoundPredicate.Or(List.of());
}
