package io.tablelog.differential.run;

import io.tablelog.spark.TablelogCatalog;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.RuntimeConfig;

/** The engine under test, with default settings. */
final class TablelogEngine extends Engine {
  private static final AtomicInteger CATALOG_COUNT = new AtomicInteger();

  /** With {@code loadsDelta}, the session also has Delta's rules, as that of a ported job has. */
  TablelogEngine(Path directory, boolean loadsDelta) {
    super((loadsDelta ? Sessions.WITH_DELTA : Sessions.PLAIN).newSession(), directory, "tablelog");
    RuntimeConfig settings = getSession().conf();
    // Sessions share Spark's cache, and concurrent refreshes of one name can leave an entry stale.
    String catalog = "lake" + CATALOG_COUNT.incrementAndGet();
    settings.set("spark.sql.catalog." + catalog, TablelogCatalog.class.getName());
    settings.set(
        "spark.sql.catalog." + catalog + ".warehouse", resolvePath("warehouse").toString());
    settings.set("spark.sql.defaultCatalog", catalog);
  }

  @Override
  public long getVersion(String table) {
    return findTable(table).map(found -> Long.parseLong(found.version())).orElse(-1L);
  }
}
