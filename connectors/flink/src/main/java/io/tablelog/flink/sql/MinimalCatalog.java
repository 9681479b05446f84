package io.tablelog.flink.sql;

import java.util.List;
import java.util.Map;
import org.apache.flink.table.catalog.AbstractCatalog;
import org.apache.flink.table.catalog.CatalogDatabase;
import org.apache.flink.table.catalog.CatalogDatabaseImpl;
import org.apache.flink.table.catalog.CatalogFunction;
import org.apache.flink.table.catalog.CatalogPartition;
import org.apache.flink.table.catalog.CatalogPartitionSpec;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.FunctionNotExistException;
import org.apache.flink.table.catalog.exceptions.PartitionNotExistException;
import org.apache.flink.table.catalog.stats.CatalogColumnStatistics;
import org.apache.flink.table.catalog.stats.CatalogTableStatistics;
import org.apache.flink.table.expressions.Expression;

/** A catalog without views, functions, partition objects or statistics. */
abstract class MinimalCatalog extends AbstractCatalog {
  MinimalCatalog(String name) {
    super(name, "default");
  }

  UnsupportedOperationException createRefusal(String action) {
    return new UnsupportedOperationException(
        "The Tablelog catalog %s cannot %s".formatted(getName(), action));
  }

  @Override
  public void open() {}

  @Override
  public void close() {}

  void checkDatabase(String name) throws DatabaseNotExistException {
    if (!databaseExists(name)) {
      throw new DatabaseNotExistException(getName(), name);
    }
  }

  @Override
  public CatalogDatabase getDatabase(String name) throws DatabaseNotExistException {
    checkDatabase(name);
    return new CatalogDatabaseImpl(Map.of(), null);
  }

  @Override
  public List<String> listViews(String database) {
    return List.of();
  }

  @Override
  public List<String> listFunctions(String database) {
    return List.of();
  }

  @Override
  public List<String> listProcedures(String database) {
    return List.of();
  }

  @Override
  public List<CatalogPartitionSpec> listPartitions(ObjectPath path) {
    throw createRefusal("list partitions");
  }

  @Override
  public List<CatalogPartitionSpec> listPartitions(
      ObjectPath path, CatalogPartitionSpec partition) {
    throw createRefusal("list partitions");
  }

  @Override
  public List<CatalogPartitionSpec> listPartitionsByFilter(
      ObjectPath path, List<Expression> filters) {
    throw createRefusal("list partitions");
  }

  @Override
  public boolean partitionExists(ObjectPath path, CatalogPartitionSpec partition) {
    return false;
  }

  @Override
  public CatalogPartition getPartition(ObjectPath path, CatalogPartitionSpec partition)
      throws PartitionNotExistException {
    throw new PartitionNotExistException(getName(), path, partition);
  }

  @Override
  public boolean functionExists(ObjectPath path) {
    return false;
  }

  @Override
  public CatalogFunction getFunction(ObjectPath path) throws FunctionNotExistException {
    throw new FunctionNotExistException(getName(), path);
  }

  @Override
  public CatalogTableStatistics getTableStatistics(ObjectPath path) {
    return CatalogTableStatistics.UNKNOWN;
  }

  @Override
  public void alterTableStatistics(
      ObjectPath path, CatalogTableStatistics statistics, boolean ignoreIfNotExists) {
    throw createRefusal("store statistics");
  }

  @Override
  public CatalogColumnStatistics getTableColumnStatistics(ObjectPath path) {
    return CatalogColumnStatistics.UNKNOWN;
  }

  @Override
  public void alterTableColumnStatistics(
      ObjectPath path, CatalogColumnStatistics statistics, boolean ignoreIfNotExists) {
    throw createRefusal("store statistics");
  }

  @Override
  public CatalogTableStatistics getPartitionStatistics(
      ObjectPath path, CatalogPartitionSpec partition) {
    return CatalogTableStatistics.UNKNOWN;
  }

  @Override
  public void alterPartitionStatistics(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogTableStatistics statistics,
      boolean ignoreIfNotExists) {
    throw createRefusal("store statistics");
  }

  @Override
  public CatalogColumnStatistics getPartitionColumnStatistics(
      ObjectPath path, CatalogPartitionSpec partition) {
    return CatalogColumnStatistics.UNKNOWN;
  }

  @Override
  public void alterPartitionColumnStatistics(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogColumnStatistics statistics,
      boolean ignoreIfNotExists) {
    throw createRefusal("store statistics");
  }

  @Override
  public void alterDatabase(String name, CatalogDatabase database, boolean ignoreIfNotExists) {
    throw createRefusal("alter a database");
  }

  @Override
  public void createPartition(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogPartition properties,
      boolean ignoreIfExists) {
    throw createRefusal("create a partition");
  }

  @Override
  public void dropPartition(
      ObjectPath path, CatalogPartitionSpec partition, boolean ignoreIfNotExists) {
    throw createRefusal("drop a partition");
  }

  @Override
  public void alterPartition(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogPartition properties,
      boolean ignoreIfNotExists) {
    throw createRefusal("alter a partition");
  }

  @Override
  public void createFunction(ObjectPath path, CatalogFunction function, boolean ignoreIfExists) {
    throw createRefusal("store a function; use CREATE TEMPORARY FUNCTION");
  }

  @Override
  public void alterFunction(ObjectPath path, CatalogFunction function, boolean ignoreIfNotExists) {
    throw createRefusal("alter a function");
  }

  @Override
  public void dropFunction(ObjectPath path, boolean ignoreIfNotExists) {
    throw createRefusal("drop a function");
  }
}
