package io.tablelog.core.schema;

import java.io.Serializable;

/** The first field that had {@code name} under a parent, and has since been renamed or dropped. */
record RetiredName(int parentFieldId, String name, int fieldId) implements Serializable {
  boolean matchesName(int parentId, String otherName) {
    return parentFieldId == parentId && name.equalsIgnoreCase(otherName);
  }
}
