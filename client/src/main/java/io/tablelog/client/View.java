package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import io.tablelog.client.internal.Internal;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.core.schema.Utf8Text;
import io.tablelog.core.service.TableNames;
import java.util.Map;

/**
 * A stored query. Views and tables share their names.
 *
 * @param name {@code NAME} or {@code NAMESPACE.NAME}
 * @param dialect the engine that can run {@code sql}, such as "spark"
 * @param properties what that engine needs in order to resolve {@code sql}
 */
public record View(String name, String dialect, String sql, Map<String, String> properties) {
  public View {
    name = TableNames.normalizeName(name);
    checkArgument(
        !dialect.isBlank() && !sql.isBlank(), "View %s needs a dialect and a query", name);
    Utf8Text.checkEncodable("sql", sql);
    properties = ImmutableSortedMap.copyOf(properties);
  }

  @Internal
  public static View fromEntry(ViewEntry entry) {
    return new View(entry.getName(), entry.getDialect(), entry.getSql(), entry.getPropertiesMap());
  }

  @Internal
  public ViewEntry toEntry(long id) {
    return ViewEntry.newBuilder()
        .setName(name)
        .setId(id)
        .setDialect(dialect)
        .setSql(sql)
        .putAllProperties(properties)
        .build();
  }
}
