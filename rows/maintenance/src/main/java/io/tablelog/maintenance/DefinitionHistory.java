package io.tablelog.maintenance;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Follows a log, and knows the definitions under which the live files may have been written. */
final class DefinitionHistory {
  private record Import(String location, TableDefinition definition) {}

  /** The definitions and imports of one incarnation, by the versions of their entries. */
  private record Incarnation(
      NavigableMap<Long, TableDefinition> definitions, NavigableMap<Long, Import> imports) {
    Incarnation() {
      this(new TreeMap<>(), new TreeMap<>());
    }
  }

  private final NavigableMap<Long, Incarnation> incarnations = new TreeMap<>();
  private Incarnation current = new Incarnation();

  void applyEntry(Entry entry) {
    long version = entry.getVersion();
    DataChange change = entry.getData();
    if (entry.hasCreate()) {
      current = new Incarnation();
      incarnations.put(version, current);
    }
    if (entry.hasCreate() || entry.hasAlter()) {
      current.definitions.put(
          version,
          TableDefinitionCodec.decodeDefinition(
              entry.hasAlter() ? entry.getAlter().getDefinition() : entry.getCreate()));
    } else if (change.getKind() == DataChange.Kind.IMPORT) {
      current.imports.put(
          version,
          new Import(change.getImportLocation(), current.definitions.lastEntry().getValue()));
    } else if (change.getKind() == DataChange.Kind.RESTORE
        && change.getRestoredVersion() < incarnations.lastKey()) {
      // An undrop or a restore brings back the files of an earlier incarnation.
      long restoredVersion = change.getRestoredVersion();
      Incarnation earlier = incarnations.floorEntry(restoredVersion).getValue();
      current.definitions.putAll(earlier.definitions.headMap(restoredVersion, true));
      current.imports.putAll(earlier.imports.headMap(restoredVersion, true));
    }
  }

  /** Returns the definitions, newest first. */
  List<TableDefinition> listDefinitions() {
    return List.copyOf(current.definitions.descendingMap().values());
  }

  /** Returns the definition at the time of each import, by its location. */
  Map<String, TableDefinition> getImports() {
    Map<String, TableDefinition> imports = new LinkedHashMap<>();
    current.imports.values().forEach(found -> imports.put(found.location, found.definition));
    return imports;
  }
}
