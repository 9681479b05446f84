package io.tablelog.core.state;

import com.google.common.base.Splitter;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.core.format.ExportSegment;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The keys of the objects of shared Iceberg exports. */
public final class ExportKeys {
  /** Has one directory of delete files for each Puffin object with a converted vector. */
  public static final String DELETES_PREFIX = "export/deletes/";

  /** The root of the Iceberg table that a standalone export starts. Cleanup does not list it. */
  public static final String STANDALONE_PREFIX = "iceberg/";

  private static final Pattern KEY = Pattern.compile("export/v[0-9]/([0-9]{1,18})/[0-9a-z.]{1,64}");

  private static final Pattern DELETE_FILE_KEY =
      Pattern.compile(
          DELETES_PREFIX + "[0-9]+-[0-9]+-[^/]+/[0-9]+-[0-9a-f]{16}\\.(parquet|puffin)");

  private ExportKeys() {}

  /** Returns whether manifests and plans list {@code file}. A marker file has no live row. */
  public static boolean isExported(DataFile file) {
    return !MarkerFiles.isMarkerFile(file);
  }

  /** Returns whether manifests and plans list {@code file} with a delete file. */
  public static boolean hasDeleteFile(DataFile file) {
    return file.findDeletionVector().isPresent() && isExported(file);
  }

  /** Returns whether {@code key} has the form of a delete file's. */
  public static boolean isDeleteFile(String key) {
    return DELETE_FILE_KEY.matcher(key).matches();
  }

  /** Returns the prefix of all generations in {@code icebergFormat}. */
  public static String getFormatPrefix(int icebergFormat) {
    return "export/v" + icebergFormat + "/";
  }

  /** Returns the prefix of the objects that are written in order to publish {@code generation}. */
  public static String getGenerationPrefix(int icebergFormat, long generation) {
    return getFormatPrefix(icebergFormat) + generation + "/";
  }

  /** Returns the generation in {@code key}, or empty if the key has another form. */
  public static OptionalLong parseGeneration(String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /**
   * Returns the key of the delete file of {@code vector}. That file contains {@code dataLocation},
   * the location of its data file, which differs in a copy of the table.
   */
  public static String getDeleteFileKey(
      DeletionVector vector, String dataLocation, int icebergFormat) {
    String directory = vector.path().substring(Upload.DATA_PREFIX.length()).replace('/', '-');
    return DELETES_PREFIX
        + directory
        + "/"
        + vector.offset()
        + "-"
        + HexFormat.of().toHexDigits(Upload.hashKey(dataLocation))
        + (icebergFormat >= 3 ? ".puffin" : ".parquet");
  }

  /** Returns the key of the Puffin object for a {@code directory} under {@link #DELETES_PREFIX}. */
  public static String getPuffinKey(String directory) {
    return Upload.DATA_PREFIX + String.join("/", Splitter.on('-').limit(3).split(directory));
  }

  /** Returns the manifests of {@code segments}. */
  public static List<ExportManifest> listManifests(List<ExportSegment> segments) {
    return segments.stream()
        .flatMap(segment -> Stream.of(segment.getData(), segment.getDeletes()))
        .filter(manifest -> manifest.getFileCount() > 0)
        .toList();
  }
}
