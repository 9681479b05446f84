package io.tablelog.migration.source;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory of a source, which gives each of the source's paths its one spelling. */
public final class SourceRoot {
  private static final Pattern SCHEME =
      Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]*):(/+)(.*)", Pattern.DOTALL);

  private final String declaredPrefix;
  private final String location;

  /** Resolves the symbolic links of a local {@code declaredLocation}. */
  public SourceRoot(String declaredLocation) {
    String declared = normalizeLocation(declaredLocation.replaceFirst("/+$", ""));
    declaredPrefix = declared + "/";
    try {
      location = declared.startsWith("/") ? new File(declared).getCanonicalPath() : declared;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot resolve " + declared + ": " + e, e);
    }
  }

  /** Converts a path as Hadoop spells it, without escapes, to an absolute path or an s3:// URI. */
  public static String normalizeLocation(String path) {
    if (path.startsWith("s3://")) {
      return path;
    }
    Matcher uri = SCHEME.matcher(path);
    if (!uri.matches()) {
      return Path.of(path).toAbsolutePath().normalize().toString();
    }
    boolean hasAuthority = uri.group(2).length() == 2;
    if (uri.group(1).equals("file") && !hasAuthority) {
      return normalizeLocation("/" + uri.group(3));
    }
    checkArgument(
        hasAuthority && (uri.group(1).equals("s3a") || uri.group(1).equals("s3n")),
        "location %s is neither a local path nor a URI with the scheme s3, s3a or s3n",
        path);
    return "s3://" + uri.group(3);
  }

  /** Returns the absolute path or URI, without a trailing slash. */
  public String getLocation() {
    return location;
  }

  /** Returns the location under which a table lists the file at {@code path}. */
  public String resolvePath(String path) {
    String normalized = normalizeLocation(path);
    return normalized.startsWith(declaredPrefix)
        ? location + normalized.substring(declaredPrefix.length() - 1)
        : normalized;
  }
}
