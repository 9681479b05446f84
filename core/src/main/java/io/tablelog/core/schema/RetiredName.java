package io.tablelog.core.schema;

import java.io.Serializable;

/**
 * The first field that had {@code name} under a parent, and has since been renamed or dropped.
 *
 * @param isPhysical whether the name comes from the mapping of a migrated table instead
 */
record RetiredName(int parentFieldId, String name, int fieldId, boolean isPhysical)
    implements Serializable {
  boolean matchesName(int parentId, String otherName) {
    return parentFieldId == parentId && name.equalsIgnoreCase(otherName);
  }
}
