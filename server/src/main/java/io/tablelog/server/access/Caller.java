package io.tablelog.server.access;

import com.google.common.base.Ascii;
import io.tablelog.core.service.ServiceException;
import java.util.Map;

/**
 * An authenticated identity.
 *
 * @param principal recorded in the history; empty on a server without tokens
 * @param rights by table name, with {@link #ALL_TABLES} for the tables that are not named
 */
public record Caller(String principal, Map<String, Right> rights) {
  public static final String ALL_TABLES = "*";

  /** The caller of a server without tokens. */
  public static final Caller ANONYMOUS = new Caller("", Map.of(ALL_TABLES, Right.ADMIN));

  public Caller {
    rights = Map.copyOf(rights);
  }

  public boolean hasRight(String table, Right right) {
    return rights.getOrDefault(table, rights.getOrDefault(ALL_TABLES, Right.NONE)).compareTo(right)
        >= 0;
  }

  /** Throws a {@link ServiceException} unless the caller has {@code right}. */
  public void checkRight(String table, Right right) {
    if (!hasRight(table, right)) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "Principal %s lacks the %s right on table %s"
              .formatted(principal, Ascii.toLowerCase(right.name()), table));
    }
  }
}
