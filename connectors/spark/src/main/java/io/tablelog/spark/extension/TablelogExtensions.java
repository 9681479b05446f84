package io.tablelog.spark.extension;

import io.tablelog.spark.session.SparkVersions;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * The entry point that Spark finds through {@link java.util.ServiceLoader}, if the jar is present
 * when the session is built. After ADD JAR only the catalog loads, and it is read-only.
 */
public final class TablelogExtensions extends AbstractFunction1<SparkSessionExtensions, BoxedUnit>
    implements SparkSessionExtensionsProvider {
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    if (SparkVersions.isSupported()) {
      SessionRules.injectRules(extensions);
    } else {
      UnsupportedVersionCatalog.injectReplacement(extensions);
    }
    return BoxedUnit.UNIT;
  }
}
