package io.tablelog.planner.engine;

import java.io.Serializable;
import java.util.function.Supplier;

/** A supplier that can be sent to another process. */
@FunctionalInterface
public interface SerializableSupplier<T> extends Supplier<T>, Serializable {}
