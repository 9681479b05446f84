package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

/** What an import does with a valid file that Iceberg's Spark reader would misread. */
public enum ImportMode {
  /** Refuses the import. */
  STRICT,
  /** Copies the file's rows into the table, in the commit that imports the other files in place. */
  REWRITE,
  /** Imports the file, and makes the table's Iceberg readers plan on the server. */
  IN_PLACE;

  /** Returns the mode for the flags of a command, of which at most one may be set. */
  public static ImportMode fromFlags(boolean rewrite, boolean inPlace) {
    checkArgument(
        !rewrite || !inPlace,
        "An import cannot both rewrite files and keep them in place; give only one of those options");
    if (rewrite) {
      return REWRITE;
    }
    return inPlace ? IN_PLACE : STRICT;
  }
}
