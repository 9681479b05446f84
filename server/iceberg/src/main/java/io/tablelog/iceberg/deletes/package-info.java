/**
 * Deletion vectors as Iceberg's delete files.
 *
 * <p>An object holds at most one vector for each data file. A delete manifest lists every vector of
 * each object that it names, because pyiceberg and Polars apply whole objects. Only the objects of
 * a server plan for Iceberg's Java library may also hold the vectors of other versions.
 */
@NullMarked
package io.tablelog.iceberg.deletes;

import org.jspecify.annotations.NullMarked;
