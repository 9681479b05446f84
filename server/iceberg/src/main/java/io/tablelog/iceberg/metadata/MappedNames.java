package io.tablelog.iceberg.metadata;

import static io.tablelog.core.schema.Schema.ROOT_ID;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import io.tablelog.core.schema.TableDefinition;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The current and former names of live fields that a name mapping can have. Iceberg allows each
 * dotted path only once, so this omits one name of each collision. A file that stores an omitted
 * name is a misread file.
 */
public final class MappedNames {
  private record FieldName(int fieldId, String name) {}

  private final TableDefinition definition;
  private final Set<FieldName> omitted = new HashSet<>();

  public MappedNames(TableDefinition definition) {
    this.definition = definition;
    if (definition.getSchema().getFieldsById().keySet().stream()
        .flatMap(fieldId -> definition.getImportedNames(fieldId).stream())
        .noneMatch(name -> name.contains("."))) {
      return;
    }
    for (var name = findCollidingName(); name.isPresent(); name = findCollidingName()) {
      omitted.add(name.get());
    }
  }

  public boolean omitsAnyName() {
    return !omitted.isEmpty();
  }

  public boolean omitsName(int fieldId, String name) {
    return omitted.contains(new FieldName(fieldId, name));
  }

  boolean omitsSameNames(MappedNames other) {
    return omitted.equals(other.omitted);
  }

  List<String> listNames(int fieldId) {
    return definition.getImportedSpellings(fieldId).stream()
        .filter(name -> !omitsName(fieldId, name))
        .toList();
  }

  List<String> listDottedPaths(int fieldId) {
    return listPaths(fieldId).stream().map(MappedNames::formatPath).toList();
  }

  /** Of two equal paths, returns the name that imported files are least likely to have. */
  private Optional<FieldName> findCollidingName() {
    Map<String, List<FieldName>> pathsByText = new HashMap<>();
    for (int fieldId : definition.getSchema().getFieldsById().keySet()) {
      for (List<FieldName> path : listPaths(fieldId)) {
        List<FieldName> other = pathsByText.putIfAbsent(formatPath(path), path);
        if (other != null) {
          return Optional.of(
              Collections.max(
                  Sets.symmetricDifference(Set.copyOf(path), Set.copyOf(other)),
                  Comparator.comparing(this::isLaterName)
                      .thenComparing(FieldName::fieldId)
                      .thenComparing(FieldName::name)));
        }
      }
    }
    return Optional.empty();
  }

  private boolean isLaterName(FieldName name) {
    return !definition.getImportedNames(name.fieldId()).get(0).equals(name.name());
  }

  private List<List<FieldName>> listPaths(int fieldId) {
    if (fieldId == ROOT_ID) {
      return List.of(List.of());
    }
    return listPaths(definition.getSchema().getParentId(fieldId)).stream()
        .flatMap(
            parent ->
                listNames(fieldId).stream()
                    .<List<FieldName>>map(
                        name ->
                            ImmutableList.<FieldName>builder()
                                .addAll(parent)
                                .add(new FieldName(fieldId, name))
                                .build()))
        .toList();
  }

  private static String formatPath(List<FieldName> path) {
    return path.stream().map(FieldName::name).collect(joining("."));
  }
}
