package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What the headers of a request say about its reader.
 *
 * @param clientVersion the value of X-Client-Version, or empty
 * @param plansOnServer whether the reader opens no manifest
 * @param readsSharedDeletes whether it reads a position-delete file with several data files
 * @param acceptsAllFiles whether it is exempt from the {@link ReaderRules}
 */
public record ReaderProfile(
    String clientVersion,
    boolean plansOnServer,
    boolean readsSharedDeletes,
    boolean acceptsAllFiles) {
  /** A reader that declares nothing. */
  public static final ReaderProfile DEFAULT = new ReaderProfile("", false, false, false);

  /** Has a comma-separated list of declarations. */
  public static final String DECLARATION_HEADER = "X-Tablelog-Reader";

  /** Spark, Flink and Trino all send this, although Trino has its own Parquet reader. */
  static final String JAVA_CLIENT_PREFIX = "Apache Iceberg ";

  private static final String SERVER_PLANNING = "server-planning";
  private static final String SHARED_DELETES = "shared-deletes";

  /**
   * Throws {@link IllegalArgumentException} for an unknown declaration.
   *
   * @param getHeader returns the value of a header, or an empty string
   */
  public static ReaderProfile parseHeaders(UnaryOperator<String> getHeader) {
    List<String> declarations =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(getHeader.apply(DECLARATION_HEADER));
    checkArgument(
        List.of(SERVER_PLANNING, SHARED_DELETES).containsAll(declarations),
        "The header %s has %s, expected %s or %s",
        DECLARATION_HEADER,
        declarations,
        SERVER_PLANNING,
        SHARED_DELETES);
    return new ReaderProfile(
        getHeader.apply("X-Client-Version"),
        declarations.contains(SERVER_PLANNING),
        declarations.contains(SHARED_DELETES),
        getHeader.apply(ReaderRules.EXEMPTION_HEADER).equals("true"));
  }

  /** Polars fails on a shared object in Iceberg format 2, and cannot be told from pyiceberg. */
  public boolean readsSharedObjectsOfManifests(int icebergFormat) {
    return icebergFormat >= 3 || readsSharedDeletes;
  }

  /** The objects of plans also hold vectors of other versions, which pyiceberg would apply. */
  public boolean readsSharedObjectsOfPlans(int icebergFormat) {
    return isJavaLibrary() && (plansOnServer || readsSharedObjectsOfManifests(icebergFormat));
  }

  /** Returns whether the reader must not get a file that Iceberg's Java library misreads. */
  public boolean mayMisreadFiles() {
    return isJavaLibrary() && !acceptsAllFiles;
  }

  private boolean isJavaLibrary() {
    return clientVersion.startsWith(JAVA_CLIENT_PREFIX);
  }
}
