package io.tablelog.core.catalog;

/** Decides whether a table or a view may change its name. */
public interface RenameRule {
  /** The rule of a process without access rules. */
  RenameRule ALLOW_ALL = (name, newName) -> {};

  /** Throws a {@code ServiceException} to refuse the rename. */
  void checkRename(String name, String newName);
}
