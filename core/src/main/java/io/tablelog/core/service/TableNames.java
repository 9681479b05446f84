package io.tablelog.core.service;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.format.TableNaming;
import java.util.Optional;

/**
 * The rules for the names of namespaces, tables and views, and for table directories.
 *
 * <p>A name is {@code NAME} in the default namespace, and otherwise {@code NAMESPACE.NAME}. A
 * table's directory never changes, and identifies the table in every request. It is {@code NAME} or
 * {@code NAMESPACE.NAME.NUMBER}, with the name under which the table was created.
 */
public final class TableNames {
  public static final String DEFAULT_NAMESPACE = "default";

  /** The directory of the catalog's log, and the {@code table} of a request to the catalog. */
  public static final String CATALOG_DIRECTORY = "catalog.log";

  private static final int MAX_LENGTH = 128;
  private static final int MAX_NAMESPACE_LENGTH = 64;
  private static final int MAX_NUMBER_LENGTH = 19;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher FIRST =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(DIGIT)
          .or(CharMatcher.is('_'));
  private static final CharMatcher REST = FIRST.or(CharMatcher.is('-'));

  private TableNames() {}

  /** Returns whether {@code name} is a valid name without a namespace. */
  public static boolean isValid(String name) {
    return !name.isEmpty()
        && name.length() <= MAX_LENGTH
        && FIRST.matches(name.charAt(0))
        && REST.matchesAllOf(name);
  }

  /** Returns {@code name}, or throws {@link IllegalArgumentException} unless {@link #isValid}. */
  @CanIgnoreReturnValue
  public static String validateName(String name) {
    if (!isValid(name)) {
      throw createInvalidNameException("table name", name, MAX_LENGTH);
    }
    return name;
  }

  public static boolean isNamespace(String namespace) {
    return isValid(namespace) && namespace.length() <= MAX_NAMESPACE_LENGTH;
  }

  /** Returns {@code namespace}, or throws {@link IllegalArgumentException} if it is not valid. */
  @CanIgnoreReturnValue
  public static String validateNamespace(String namespace) {
    if (!isNamespace(namespace)) {
      throw createInvalidNameException("namespace", namespace, MAX_NAMESPACE_LENGTH);
    }
    return namespace;
  }

  /** Returns whether {@code name} is a valid {@code NAME} or {@code NAMESPACE.NAME}. */
  public static boolean isName(String name) {
    return isNamespace(getNamespace(name)) && isValid(getSimpleName(name));
  }

  /** Validates {@code name}, and removes the prefix of the default namespace. */
  public static String normalizeName(String name) {
    if (!isName(name)) {
      throw createInvalidNameException("table name", name, MAX_LENGTH);
    }
    return qualifyName(getNamespace(name), getSimpleName(name));
  }

  /** Validates both parts, and returns their normalized name. */
  public static String qualifyName(String namespace, String simpleName) {
    validateName(simpleName);
    return validateNamespace(namespace).equals(DEFAULT_NAMESPACE)
        ? simpleName
        : namespace + "." + simpleName;
  }

  public static String getNamespace(String name) {
    int separator = name.indexOf('.');
    return separator < 0 ? DEFAULT_NAMESPACE : name.substring(0, separator);
  }

  public static String getSimpleName(String name) {
    return name.substring(name.indexOf('.') + 1);
  }

  /** Returns whether a table can lie in the warehouse's subdirectory {@code directory}. */
  public static boolean isDirectory(String directory) {
    int separator = directory.lastIndexOf('.');
    if (separator == directory.indexOf('.')) {
      return isValid(directory);
    }
    String number = directory.substring(separator + 1);
    return isName(directory.substring(0, separator))
        && !number.isEmpty()
        && number.length() <= MAX_NUMBER_LENGTH
        && DIGIT.matchesAllOf(number);
  }

  /** Returns {@code directory}, or throws {@link IllegalArgumentException} if it is not valid. */
  @CanIgnoreReturnValue
  public static String validateDirectory(String directory) {
    return isDirectory(directory) ? directory : validateName(directory);
  }

  /** Returns a directory that earlier releases cannot address, because they allow no dot. */
  public static String createNumberedDirectory(String name, long number) {
    return getNamespace(name) + "." + getSimpleName(name) + "." + number;
  }

  /** Returns the name of the table in {@code directory} until its first rename. */
  public static String getInitialName(String directory) {
    int separator = directory.lastIndexOf('.');
    return separator < 0 ? directory : normalizeName(directory.substring(0, separator));
  }

  /** Returns the naming in effect for {@code directory}, whose log has {@code stored}. */
  public static TableNaming resolveNaming(String directory, TableNaming stored) {
    return stored.getDirectory().equals(directory)
        ? stored
        : TableNaming.newBuilder()
            .setDirectory(directory)
            .setName(getInitialName(directory))
            .setRenameCount(stored.getRenameCount())
            .build();
  }

  /** Returns {@code DIRECTORY/}, which a catalog accepts instead of the table's current name. */
  public static String referToDirectory(String directory) {
    return directory + "/";
  }

  /** Returns the directory if {@code name} is a result of {@link #referToDirectory}. */
  public static Optional<String> parseDirectoryReference(String name) {
    return name.endsWith("/")
        ? Optional.of(name.substring(0, name.length() - 1)).filter(TableNames::isDirectory)
        : Optional.empty();
  }

  private static IllegalArgumentException createInvalidNameException(
      String kind, String name, int maxLength) {
    return new IllegalArgumentException(
        "Invalid %s \"%s\": use 1 to %d ASCII letters, digits, \"_\" and \"-\", not starting with \"-\""
            .formatted(kind, Ascii.truncate(name, MAX_LENGTH, "..."), maxLength));
  }
}
