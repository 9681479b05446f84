package io.tablelog.data.input;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One file of a {@link RowSource}, or its Java rows. */
public sealed interface Input {
  /** Returns the name for error messages. */
  String getName();

  /** A Parquet file, which the engine reads itself. */
  record Parquet(Path path) implements Input {
    @Override
    public String getName() {
      return path.toString();
    }
  }

  /** Rows that are parsed and converted in Java. */
  sealed interface Rows extends Input permits CsvInput, JsonLinesInput, JavaInput {
    /** Returns whether reading leaves the other processors idle, whatever the thread count. */
    default boolean readsOnOneThread() {
      return false;
    }

    /** Returns the columns of each row. */
    Schema schema();

    /**
     * Passes each row to {@code sink}, in order, on the calling thread and in bounded memory.
     *
     * <p>A row is a new array with a value for each column of the table. A scalar has the class
     * that {@link io.tablelog.core.schema.Value#toObject} returns, a list is a {@code List}, a map
     * is a {@code Map}, and a struct is the {@code List} of its members.
     *
     * @param threadCount the limit on the threads that convert text
     * @param allowsOmissions whether a column or member that is not nullable may be absent, and so
     *     null
     * @throws IllegalArgumentException with the name, row and column of the first invalid value
     */
    default Columns readRows(
        int threadCount, boolean allowsOmissions, Consumer<@Nullable Object[]> sink) {
      return readRowsWithColumns(
          threadCount, allowsOmissions, (row, namedIndexes) -> sink.accept(row));
    }

    /** Like {@link #readRows}, but also passes the indexes of the columns that each row names. */
    Columns readRowsWithColumns(
        int threadCount, boolean allowsOmissions, BiConsumer<@Nullable Object[], int[]> sink);
  }

  /**
   * The columns of an input.
   *
   * @param present the columns that it names; empty only for a JSON Lines file without a key
   * @param ambiguous those that only some JSON lines have, unless an omitted one is declared null
   * @param members the struct members that it names and omits; none if omitted ones are declared
   *     null
   */
  record Columns(Set<Field> present, Set<Field> ambiguous, MemberUsage members) {
    public Columns(Collection<Field> present) {
      this(Set.copyOf(present), Set.of(), new MemberUsage());
    }

    public Columns withMembers(MemberUsage value) {
      return new Columns(present, ambiguous, value);
    }
  }
}
