package io.tablelog.iceberg.metadata;

import static io.tablelog.core.schema.Schema.ROOT_ID;

import io.tablelog.core.format.RetiredNameProto;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;

/** Maps current and former names to field ids. Iceberg allows each dotted path only once. */
record NameMapper(TableDefinition definition, Schema schema, MappedNames mappedNames) {
  NameMapping createMapping(boolean hasImports) {
    if (!hasImports && mappedNames.omitsAnyName()) {
      return MappingUtil.create(schema);
    }
    Set<String> usedPaths = new HashSet<>();
    for (int fieldId : definition.getSchema().getFieldsById().keySet()) {
      usedPaths.addAll(mappedNames.listDottedPaths(fieldId));
    }
    return NameMapping.of(mapFields(ROOT_ID, definition.getSchema().getFields(), usedPaths));
  }

  private List<String> listPathPrefixes(int parentId) {
    return parentId == ROOT_ID
        ? List.of("")
        : mappedNames.listDottedPaths(parentId).stream().map(path -> path + ".").toList();
  }

  private MappedFields mapFields(int parentId, List<Field> fields, Set<String> usedPaths) {
    List<MappedField> mapped = new ArrayList<>();
    for (Field field : fields) {
      List<String> names = mappedNames.listNames(field.id());
      List<Field> children = field.type().getChildren();
      mapped.add(
          children.isEmpty()
              ? MappedField.of(field.id(), names)
              : MappedField.of(field.id(), names, mapFields(field.id(), children, usedPaths)));
    }
    mapped.addAll(
        mapDroppedFields(
            parentId,
            listPathPrefixes(parentId),
            TableDefinitionCodec.encodeDefinition(definition).getRetiredNamesList(),
            usedPaths));
    return MappedFields.of(mapped);
  }

  /**
   * pyiceberg refuses a file with a field that the mapping lacks, so dropped ones stay in it.
   *
   * @param pathPrefixes each path of the parent with a trailing dot, or "" for the root
   */
  private List<MappedField> mapDroppedFields(
      int parentId,
      List<String> pathPrefixes,
      List<RetiredNameProto> retiredNames,
      Set<String> usedPaths) {
    Map<Integer, List<String>> droppedNames = new TreeMap<>();
    for (RetiredNameProto retired : retiredNames) {
      if (retired.getParentFieldId() != parentId
          || schema.findField(retired.getFieldId()) != null) {
        continue;
      }
      for (String name : TableDefinition.listSpellings(parentId, retired.getName())) {
        List<String> paths = pathPrefixes.stream().map(prefix -> prefix + name).toList();
        if (paths.stream().noneMatch(usedPaths::contains)) {
          usedPaths.addAll(paths);
          droppedNames.computeIfAbsent(retired.getFieldId(), id -> new ArrayList<>()).add(name);
        }
      }
    }
    List<MappedField> mapped = new ArrayList<>();
    droppedNames.forEach(
        (fieldId, names) -> {
          List<String> childPrefixes =
              pathPrefixes.stream()
                  .flatMap(prefix -> names.stream().map(name -> prefix + name + "."))
                  .toList();
          List<MappedField> children =
              mapDroppedFields(fieldId, childPrefixes, retiredNames, usedPaths);
          mapped.add(
              children.isEmpty()
                  ? MappedField.of(fieldId, names)
                  : MappedField.of(fieldId, names, MappedFields.of(children)));
        });
    return mapped;
  }
}
