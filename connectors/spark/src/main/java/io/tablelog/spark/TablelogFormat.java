package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Catalog;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.ReadOptions;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.SparkVersions;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.SupportsCatalogOptions;
import org.apache.spark.sql.connector.catalog.SupportsV1OverwriteWithSaveAsTable;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The data source {@code format("tablelog")}. Its path is the name or the location of a table in a
 * configured catalog, which supplies the servers and credentials.
 */
public class TablelogFormat
    implements DataSourceRegister, SupportsCatalogOptions, SupportsV1OverwriteWithSaveAsTable {
  private static final Pattern CATALOG_SETTING = Pattern.compile("spark\\.sql\\.catalog\\.([^.]+)");

  /** A table's name in a Spark session. */
  private record QualifiedName(String catalog, Identifier identifier) {}

  @Override
  public String shortName() {
    return TableDefinitions.PROVIDER;
  }

  @Override
  public String extractCatalog(CaseInsensitiveStringMap options) {
    return resolveOptions(options).catalog();
  }

  @Override
  public Identifier extractIdentifier(CaseInsensitiveStringMap options) {
    return resolveOptions(options).identifier();
  }

  @Override
  public Optional<String> extractTimeTravelVersion(CaseInsensitiveStringMap options) {
    return Optional.ofNullable(options.get(ReadOptions.getVersionKey()));
  }

  @Override
  public Optional<String> extractTimeTravelTimestamp(CaseInsensitiveStringMap options) {
    return Optional.ofNullable(options.get(ReadOptions.getTimestampKey()));
  }

  @Override
  public StructType inferSchema(CaseInsensitiveStringMap options) {
    return CatalogV2Util.v2ColumnsToStructType(loadTable(options).columns());
  }

  @Override
  public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> options) {
    TablelogTable table = (TablelogTable) loadTable(new CaseInsensitiveStringMap(options));
    table.setResolvingSession(SparkSession.active());
    return table;
  }

  private Table loadTable(CaseInsensitiveStringMap options) {
    Identifier identifier = extractIdentifier(options);
    try {
      return CatalogV2Util.getTableProviderCatalog(
              this, SparkSession.active().sessionState().catalogManager(), options)
          .loadTable(identifier);
    } catch (NoSuchTableException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static QualifiedName resolveOptions(CaseInsensitiveStringMap options) {
    SparkVersions.checkSupported();
    String path = options.get("path");
    checkArgument(path != null, "The format tablelog requires exactly one table name or location");
    return resolvePath(path, SparkSession.active());
  }

  /**
   * Checks that {@code path} means the table CATALOG.default.TABLE, because otherwise it would be
   * ignored.
   */
  static void checkPath(@Nullable String path, String tableName) {
    // A cached query or a stream is planned in a clone of its session, which forgets USE.
    if (path != null) {
      List<String> parts = parseName(tableName);
      checkName(
          path,
          resolvePath(
              path,
              parts.get(0),
              (catalog, table) -> Identifier.of(new String[] {parts.get(1)}, table)),
          tableName);
    }
  }

  private static void checkName(String path, QualifiedName name, String tableName) {
    checkArgument(
        tableName.equals(name.catalog() + "." + name.identifier()),
        "The path %s is not the location of table %s. In a session that is not the thread's active one, name a table as CATALOG.default.TABLE",
        path,
        tableName);
  }

  /**
   * Checks that {@code path} means the same table in the DataFrame's {@code session}. Spark does
   * not pass that session when it resolves the target of save or start.
   */
  static void checkTargetPath(@Nullable String path, String tableName, SparkSession session) {
    if (path != null) {
      checkName(path, resolvePath(path, session), tableName);
    }
  }

  private static QualifiedName resolvePath(String path, SparkSession session) {
    return resolvePath(
        path,
        session.catalog().currentCatalog(),
        (catalog, table) -> Identifiers.resolveUnqualifiedName(session, catalog, table));
  }

  /** {@code qualifier} gets the catalog and the table of a name without a namespace. */
  private static QualifiedName resolvePath(
      String path, String currentCatalog, BiFunction<String, String, Identifier> qualifier) {
    return path.contains("/")
        ? resolveLocation(qualifyLocation(path))
        : resolveName(path, currentCatalog, qualifier);
  }

  private static QualifiedName resolveName(
      String text, String currentCatalog, BiFunction<String, String, Identifier> qualifier) {
    List<String> parts = new ArrayList<>(parseName(text));
    String table = parts.remove(parts.size() - 1);
    Set<String> catalogs = findWarehouses().keySet();
    String catalog =
        !parts.isEmpty() && catalogs.contains(parts.get(0)) ? parts.remove(0) : currentCatalog;
    checkArgument(
        catalogs.contains(catalog),
        "Table %s is in none of the Tablelog catalogs %s",
        text,
        catalogs);
    return new QualifiedName(
        catalog,
        parts.isEmpty()
            ? qualifier.apply(catalog, table)
            : Identifier.of(parts.toArray(String[]::new), table));
  }

  private static List<String> parseName(String text) {
    return CollectionConverters.asJava(UnresolvedAttribute.parseAttributeName(text));
  }

  private static QualifiedName resolveLocation(Path location) {
    String catalog =
        findWarehouses().entrySet().stream()
            .filter(entry -> entry.getValue().equals(location.getParent()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Location %s is in no Tablelog catalog; name the table as CATALOG.default.TABLE, or configure a catalog with warehouse=%s"
                            .formatted(location, location.getParent())));
    Catalog client = getInitializedCatalog(catalog, location).getWarehouse().getCatalog();
    return new QualifiedName(catalog, Identifiers.fromName(client.resolveName(location.getName())));
  }

  /** Spark keeps the settings that a catalog had when the session first used it. */
  private static TablelogCatalog getInitializedCatalog(String catalogName, Path location) {
    // CatalogManager cannot be called directly: it is a class in Spark 4.1, and an interface in
    // 4.2.
    var lookup = SparkSession.active().sessionState().analyzer().CatalogAndIdentifier();
    var plugin =
        lookup.unapply(Seqs.collect(Stream.of(catalogName, location.getName()))).get()._1();
    checkArgument(
        plugin instanceof TablelogCatalog catalog
            && catalog
                .findWarehouseSetting()
                .map(TablelogFormat::qualifyLocation)
                .equals(Optional.of(location.getParent())),
        "Location %s is not in catalog %s, whose settings changed after this session first used it; use a new session, or restore the settings and add a catalog with another name",
        location,
        catalogName);
    return (TablelogCatalog) plugin;
  }

  /** Returns the warehouses of the session's Tablelog catalogs, by catalog name. */
  private static Map<String, Path> findWarehouses() {
    Map<String, String> settings =
        CollectionConverters.asJava(SparkSession.active().sessionState().conf().getAllConfs());
    Map<String, Path> warehouses = new TreeMap<>();
    settings.forEach(
        (key, value) -> {
          Matcher catalog = CATALOG_SETTING.matcher(key);
          String warehouse = settings.get(key + ".warehouse");
          if (catalog.matches()
              && value.equals(TablelogCatalog.class.getName())
              && warehouse != null) {
            warehouses.put(catalog.group(1), qualifyLocation(warehouse));
          }
        });
    return warehouses;
  }

  private static Path qualifyLocation(String location) {
    return new Path(new Path(new File("").toURI()), location);
  }
}
