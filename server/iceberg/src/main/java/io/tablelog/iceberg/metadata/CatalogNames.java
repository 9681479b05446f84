package io.tablelog.iceberg.metadata;

import io.tablelog.core.service.TableNames;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** Reports missing tables and namespaces with the exceptions and messages of Iceberg's catalogs. */
public final class CatalogNames {

  private CatalogNames() {}

  public static void requireNamespace(String namespace, boolean exists) {
    if (!exists) {
      throw new NoSuchNamespaceException("Namespace does not exist: %s", namespace);
    }
  }

  public static void requireTable(String namespace, String name, boolean exists) {
    if (!exists) {
      throw createMissingTableException(namespace, name);
    }
  }

  public static NoSuchTableException createMissingTableException(String namespace, String name) {
    return new NoSuchTableException("Table does not exist: %s.%s", namespace, name);
  }

  /** Reports a table that was dropped during a request, which has only its directory. */
  public static void requireTable(String directory, boolean exists) {
    if (!exists) {
      String name = TableNames.getInitialName(directory);
      throw createMissingTableException(
          TableNames.getNamespace(name), TableNames.getSimpleName(name));
    }
  }
}
