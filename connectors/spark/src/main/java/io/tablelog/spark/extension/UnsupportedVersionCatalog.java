package io.tablelog.spark.extension;

import com.google.common.reflect.Reflection;
import io.tablelog.spark.session.SparkVersions;
import java.lang.reflect.InvocationTargetException;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Replaces the catalog, which Spark 3 cannot link, and fails when a statement first uses it. */
public final class UnsupportedVersionCatalog implements CatalogPlugin {
  private static final String REPLACED_CLASS_NAME = "io.tablelog.spark.TablelogCatalog";

  /**
   * Spark parses a catalog's name before it loads the class. The parser is a proxy, because each
   * Spark version has other methods.
   */
  public static void injectReplacement(SparkSessionExtensions extensions) {
    extensions.injectParser(
        (session, parser) ->
            Reflection.newProxy(
                ParserInterface.class,
                (proxy, method, arguments) -> {
                  replaceCatalogClasses(session);
                  try {
                    return method.invoke(parser, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
  }

  private static void replaceCatalogClasses(SparkSession session) {
    session
        .sessionState()
        .conf()
        .settings()
        .replaceAll(
            (key, value) ->
                key.startsWith("spark.sql.catalog.") && value.equals(REPLACED_CLASS_NAME)
                    ? UnsupportedVersionCatalog.class.getName()
                    : value);
  }

  @Override
  public void initialize(String name, CaseInsensitiveStringMap options) {
    throw SparkVersions.createUnsupportedError();
  }

  @Override
  public String name() {
    throw SparkVersions.createUnsupportedError();
  }
}
