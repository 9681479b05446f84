package io.tablelog.spark.read;

import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.types.StructType;

/**
 * The scan of the files that a row-level operation replaces. It returns every row of those files,
 * and Spark's runtime filter reduces it to the files that have a matching row.
 */
public final class RewriteScan extends FileScan {
  private volatile boolean runtimeFilterEnabled = true;

  public RewriteScan(TableVersion version, StructType readSchema, Predicate[] conjuncts) {
    super(
        version,
        readSchema,
        SparkPredicates.convertConservatively(version.getCommittedSchema(), conjuncts),
        List.of());
  }

  @Override
  public NamedReference[] filterAttributes() {
    return new NamedReference[] {
      FieldReference.column(FileColumn.forSchema(getVersion().getSchema()).name())
    };
  }

  /** Keeps every planned file, because the query that selects files may miss matches. */
  public void disableRuntimeFilter() {
    runtimeFilterEnabled = false;
  }

  @Override
  public void filter(Predicate[] conjuncts) {
    if (!runtimeFilterEnabled) {
      return;
    }
    TableFiles table = getVersion().getFiles();
    for (Predicate conjunct : conjuncts) {
      if (conjunct.name().equals("IN") && conjunct.children()[0].equals(filterAttributes()[0])) {
        Set<String> locations =
            Arrays.stream(conjunct.children())
                .skip(1)
                .map(literal -> String.valueOf(((Literal<?>) literal).value()))
                .collect(Collectors.toSet());
        retainFiles(file -> locations.contains(table.getLocation(file.getPath())));
      }
    }
  }
}
