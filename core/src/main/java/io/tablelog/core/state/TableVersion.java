package io.tablelog.core.state;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.RestoredTable;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.Undrop;
import io.tablelog.core.index.FileIndex;

/** The definition, totals and files of one committed version. Immutable. */
public record TableVersion(TableHeader header, FileIndex files) {
  /** Returns the version after {@code entry}. Lease, retention and batch fields are invalid. */
  public TableVersion applyEntry(Entry entry, long timestampMs) {
    TableHeader.Builder next = header.toBuilder();
    applyToHeader(next, entry, timestampMs);
    return new TableVersion(next.build(), applyToFiles(files, entry));
  }

  static void applyToHeader(TableHeader.Builder header, Entry entry, long timestampMs) {
    long version = entry.getVersion();
    header.setVersion(version).setVersionTimestampMs(timestampMs);
    for (BatchRecord batch : EntryBatches.listRecords(entry, header)) {
      header.setBatchDigest(header.getBatchDigest() + BatchRuns.hashRecord(batch));
    }
    if (entry.hasDrop()) {
      MigrationSources.removeUnadoptedSource(header);
    }
    if (entry.hasNaming()) {
      header.setNaming(entry.getNaming());
    }
    if (entry.hasUndrop()) {
      continueIncarnation(header, entry);
    } else if (entry.hasCreate()) {
      header
          .clearFormerIdentities()
          .setOriginalIncarnation(entry.getRestoredTable().getOriginalIncarnation())
          .addAllImportLocations(entry.getRestoredTable().getImportLocationsList());
    }
    switch (entry.getChangeCase()) {
      case DATA -> {
        addToTotals(header, entry.getData().getAdded(), 1);
        addToTotals(header, entry.getData().getRemoved(), -1);
        header.setNextRowId(header.getNextRowId() + entry.getData().getAssignedRowIdCount());
        if (entry.getData().hasSource()) {
          MigrationSources.applyStep(header, entry.getData().getSource());
        } else if (entry.getData().getKind() == DataChange.Kind.IMPORT) {
          header.addImportLocations(entry.getData().getImportLocation());
        }
      }
      case CREATE ->
          header
              .setIncarnation(version)
              .setDefinition(entry.getCreate())
              .setDefinitionVersion(version);
      case ALTER ->
          header.setDefinition(entry.getAlter().getDefinition()).setDefinitionVersion(version);
      case DROP ->
          header
              .clearDefinition()
              .setDefinitionVersion(version)
              .clearFileCount()
              .clearRowCount()
              .clearDeletedRowCount()
              .clearByteCount()
              .clearFileDigest()
              .clearLineageDigest()
              .clearImportLocations();
      case CHANGE_NOT_SET ->
          throw new IllegalArgumentException(
              "version=" + version + " has an unknown kind of change");
    }
  }

  /** Returns what a drop clears in {@code last}, apart from the definition and the files. */
  public static Undrop describeUndrop(TableHeader last) {
    return Undrop.newBuilder().addAllImportLocations(last.getImportLocationsList()).build();
  }

  /** Returns what a replacement by {@code version} needs, besides its definition and files. */
  public static RestoredTable describeRestoredTable(TableHeader version) {
    return RestoredTable.newBuilder()
        .addAllImportLocations(version.getImportLocationsList())
        .setOriginalIncarnation(
            version.getOriginalIncarnation() == 0
                ? version.getIncarnation()
                : version.getOriginalIncarnation())
        .build();
  }

  private static void continueIncarnation(TableHeader.Builder header, Entry create) {
    BatchScopes.extendScope(header, create.getVersion());
    header
        .addFormerIdentitiesBuilder()
        .setPromotionId(header.getPromotionId())
        .setIncarnation(header.getIncarnation())
        .setLastVersion(create.getVersion() - 2)
        .setWasDropped(true);
    header.addAllImportLocations(create.getUndrop().getImportLocationsList());
    if (header.getOriginalIncarnation() == 0) {
      header.setOriginalIncarnation(header.getIncarnation());
    }
    if (header.hasNaming()) {
      header.getNamingBuilder().clearIsReleased();
    }
  }

  static FileIndex applyToFiles(FileIndex files, Entry entry) {
    if (entry.hasData()) {
      return files.applyChange(
          entry.getVersion(), entry.getData().getAdded(), entry.getData().getRemoved());
    }
    return entry.hasDrop() ? files.clearFiles(entry.getVersion()) : files;
  }

  private static void addToTotals(TableHeader.Builder header, FileSet files, int sign) {
    header
        .setFileCount(header.getFileCount() + sign * files.getFileCount())
        .setRowCount(header.getRowCount() + sign * files.getRowCount())
        .setDeletedRowCount(header.getDeletedRowCount() + sign * files.getDeletedRowCount())
        .setByteCount(header.getByteCount() + sign * files.getByteCount())
        .setFileDigest(header.getFileDigest() + sign * files.getDigest())
        .setLineageDigest(header.getLineageDigest() + sign * files.getLineageDigest());
  }
}
