package io.tablelog.iceberg.metadata;

import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** Reports missing tables and namespaces with the exceptions and messages of Iceberg's catalogs. */
public final class CatalogNames {
  /** The only namespace. */
  public static final String NAMESPACE = "default";

  private CatalogNames() {}

  public static void requireNamespace(String namespace) {
    if (!namespace.equals(NAMESPACE)) {
      throw new NoSuchNamespaceException("Namespace does not exist: %s", namespace);
    }
  }

  public static void requireTable(String namespace, String name, boolean exists) {
    if (!exists) {
      throw new NoSuchTableException("Table does not exist: %s.%s", namespace, name);
    }
  }
}
