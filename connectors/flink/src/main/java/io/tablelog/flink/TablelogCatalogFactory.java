package io.tablelog.flink;

import com.google.common.collect.Sets;
import io.tablelog.flink.connection.FlinkVersions;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.sql.SqlCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.factories.CatalogFactory;
import org.apache.flink.table.factories.FactoryUtil;

/** The catalog in Flink SQL: {@code 'type' = 'tablelog'}. */
public final class TablelogCatalogFactory implements CatalogFactory {
  private static final ConfigOption<Boolean> ALLOW_DROP =
      ConfigOptions.key("allow-drop").booleanType().defaultValue(false);

  @Override
  public String factoryIdentifier() {
    return TablelogTableFactory.IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(TablelogTableFactory.WAREHOUSE);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Sets.union(TablelogTableFactory.CONNECTION_OPTIONS, Set.of(ALLOW_DROP));
  }

  @Override
  public Catalog createCatalog(Context context) {
    FlinkVersions.checkRuntimeVersion();
    FactoryUtil.CatalogFactoryHelper helper = FactoryUtil.createCatalogFactoryHelper(this, context);
    helper.validate();
    Map<String, String> tableOptions = new HashMap<>(context.getOptions());
    tableOptions.remove(ALLOW_DROP.key());
    tableOptions.put(FactoryUtil.CONNECTOR.key(), TablelogTableFactory.IDENTIFIER);
    TablelogSink.Builder settings =
        TablelogTableFactory.createBuilder(helper.getOptions(), /* tableName= */ "");
    return new SqlCatalog(
        context.getName(),
        () ->
            settings
                .setConfiguration(context.getConfiguration())
                .createConnection()
                .openCatalog(TableConnection.DEFAULT_OWNER),
        tableOptions,
        helper.getOptions().get(ALLOW_DROP));
  }
}
