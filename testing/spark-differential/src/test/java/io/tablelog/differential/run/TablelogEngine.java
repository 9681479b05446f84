package io.tablelog.differential.run;

import io.tablelog.spark.TablelogCatalog;
import java.nio.file.Path;
import org.apache.spark.sql.RuntimeConfig;

/** The engine under test, with default settings. */
final class TablelogEngine extends Engine {
  /** With {@code loadsDelta}, the session also has Delta's rules, as that of a ported job has. */
  TablelogEngine(Path directory, boolean loadsDelta) {
    super((loadsDelta ? Sessions.WITH_DELTA : Sessions.PLAIN).newSession(), directory, "tablelog");
    RuntimeConfig settings = getSession().conf();
    settings.set("spark.sql.catalog.lake", TablelogCatalog.class.getName());
    settings.set("spark.sql.catalog.lake.warehouse", resolvePath("warehouse").toString());
    settings.set("spark.sql.defaultCatalog", "lake");
  }

  @Override
  public long getVersion(String table) {
    return findTable(table).map(found -> Long.parseLong(found.version())).orElse(-1L);
  }
}
