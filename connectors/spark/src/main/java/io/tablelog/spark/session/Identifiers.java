package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.tablelog.core.service.TableNames;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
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
   * Returns the table that {@code tableName}, which has no namespace, means in {@code catalogName}:
   * the one in the current namespace of {@code session}, as in SQL.
   *
   * @throws IllegalArgumentException if {@code default} has another table of that name, which the
   *     name means in release 0.2.0
   */
  public static Identifier resolveUnqualifiedName(
      SparkSession session, String catalogName, String tableName) {
    Identifier inDefault = Identifier.of(new String[] {TableNames.DEFAULT_NAMESPACE}, tableName);
    if (!session.catalog().currentCatalog().equals(catalogName)) {
      return inDefault;
    }
    String namespace = session.catalog().currentDatabase();
    if (namespace.isEmpty() || Ascii.equalsIgnoreCase(namespace, TableNames.DEFAULT_NAMESPACE)) {
      return inDefault;
    }
    checkArgument(
        !session.catalog().tableExists(QuotingUtils.quoteIdentifier(catalogName) + "." + inDefault),
        "The table name %s is ambiguous, because the current namespace is %s; write %s.%s or default.%s",
        tableName,
        namespace,
        namespace,
        tableName,
        tableName);
    return Identifier.of(
        new String[] {UnresolvedAttribute.parseAttributeName(namespace).head()}, tableName);
  }
}
