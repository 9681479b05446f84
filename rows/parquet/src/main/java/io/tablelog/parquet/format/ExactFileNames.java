package io.tablelog.parquet.format;

import io.tablelog.core.file.DataFile;

/**
 * Records in a file's name that its {@link FileProfile} is exact, so that no export reads the file.
 * The mark follows the allocated name, by which the cleanup of every release recognizes the file.
 */
public final class ExactFileNames {
  private static final String MARK = ".x.";

  private ExactFileNames() {}

  /** Returns the path for an exact file, given an allocated path. */
  public static String derivePath(String path) {
    int index = path.indexOf('.');
    return index < 0 ? path : path.substring(0, index) + MARK + path.substring(index + 1);
  }

  /** Returns false if the profile of {@code file} is unknown. */
  public static boolean isExact(DataFile file) {
    return file.findUpload() != null && file.getPhysicalPath().contains(MARK);
  }
}
