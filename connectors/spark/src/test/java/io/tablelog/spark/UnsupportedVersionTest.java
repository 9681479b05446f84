package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.spark.extension.UnsupportedVersionCatalog;
import io.tablelog.spark.extension.UnsupportedVersionFormat;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ServiceLoader;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.connector.catalog.ProcedureCatalog;
import org.apache.spark.sql.connector.catalog.SupportsV1OverwriteWithSaveAsTable;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.util.Utils;
import org.junit.jupiter.api.Test;
import scala.runtime.BoxedUnit;

/** Runs the replacements for an unsupported Spark version on a supported one. */
class UnsupportedVersionTest extends SparkFixture {
  private static final String[] EXPECTED_MESSAGE_PARTS = {"Spark 4.1 and 4.2", "/iceberg"};
  private static final Set<String> CLASSES_ABSENT_FROM_SPARK_3 =
      Set.of(ProcedureCatalog.class.getName(), SupportsV1OverwriteWithSaveAsTable.class.getName());

  @Test
  void loadsTheDataSourceServicesWithoutTheInterfacesOfSpark4() throws Exception {
    ClassLoader parent =
        new ClassLoader(getClass().getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("io.tablelog.spark.")
                || CLASSES_ABSENT_FROM_SPARK_3.contains(name)) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    URL classes = TablelogCatalog.class.getProtectionDomain().getCodeSource().getLocation();
    try (URLClassLoader loader = new URLClassLoader(new URL[] {classes}, parent)) {
      assertThat(ServiceLoader.load(DataSourceRegister.class, loader))
          .extracting(DataSourceRegister::shortName)
          .contains("parquet");
    }
  }

  @Test
  void refusesOnlyStatementsThatUseTheCatalog() {
    SparkSession session = createSessionWithReplacement();
    session.conf().set("spark.sql.catalog.lake", TablelogCatalog.class.getName());

    assertThatThrownBy(() -> session.table("lake.default.t"))
        .hasMessageContainingAll(EXPECTED_MESSAGE_PARTS);
    assertThatThrownBy(() -> session.sql("CREATE TABLE lake.default.t (id INT)"))
        .hasMessageContainingAll(EXPECTED_MESSAGE_PARTS);
    assertThatThrownBy(() -> session.sql("SELECT (")).isInstanceOf(ParseException.class);
    assertThat(formatRows(session.sql("SELECT 1"))).containsExactly("1");
    assertThat(formatRows(session.sql("SHOW NAMESPACES IN spark_catalog"))).contains("default");
  }

  @Test
  void refusesTheFormat() {
    String format = UnsupportedVersionFormat.class.getName();

    assertThatThrownBy(() -> spark.read().format(format).load("t"))
        .hasMessageContainingAll(EXPECTED_MESSAGE_PARTS);
    assertThatThrownBy(() -> spark.range(1).write().format(format).mode("append").save("t"))
        .hasMessageContainingAll(EXPECTED_MESSAGE_PARTS);
  }

  private SparkSession createSessionWithReplacement() {
    return Utils.withContextClassLoader(
        ClassLoader.getPlatformClassLoader(),
        () ->
            SparkSession.builder()
                .withExtensions(
                    extensions -> {
                      UnsupportedVersionCatalog.injectReplacement(extensions);
                      return BoxedUnit.UNIT;
                    })
                .create());
  }
}
