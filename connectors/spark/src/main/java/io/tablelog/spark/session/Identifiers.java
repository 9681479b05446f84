package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.tablelog.core.service.TableNames;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;

/** Converts between Spark's identifiers and the names of a warehouse's catalog. */
public final class Identifiers {
  private Identifiers() {}

  /** Returns the warehouse's name for {@code namespace}, or empty if it cannot have one. */
  public static Optional<String> findNamespace(String[] namespace) {
    if (namespace.length != 1 || !TableNames.isNamespace(namespace[0])) {
      return Optional.empty();
    }
    return Optional.of(
        Ascii.equalsIgnoreCase(namespace[0], TableNames.DEFAULT_NAMESPACE)
            ? TableNames.DEFAULT_NAMESPACE
            : namespace[0]);
  }

  /** Throws {@link IllegalArgumentException} if {@code identifier} cannot be a table's name. */
  public static String toName(Identifier identifier) {
    String namespace =
        findNamespace(identifier.namespace())
            .orElseGet(() -> String.join(".", identifier.namespace()));
    return TableNames.qualifyName(namespace, identifier.name());
  }

  public static Identifier fromName(String name) {
    return Identifier.of(
        new String[] {TableNames.getNamespace(name)}, TableNames.getSimpleName(name));
  }

  /**
   * Refuses {@code tableName}, which names no namespace and so means a table in {@code default},
   * while SQL in {@code session} would resolve it in another namespace of {@code catalogName}.
   */
  public static void checkUnqualifiedName(
      SparkSession session, String catalogName, String tableName) {
    if (session.catalog().currentCatalog().equals(catalogName)) {
      String namespace = session.catalog().currentDatabase();
      checkArgument(
          namespace.isEmpty() || Ascii.equalsIgnoreCase(namespace, TableNames.DEFAULT_NAMESPACE),
          "The table name %s is ambiguous, because the current namespace is %s; write %s.%s or default.%s",
          tableName,
          namespace,
          namespace,
          tableName,
          tableName);
    }
  }
}
