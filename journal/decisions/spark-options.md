# Spark options and definitions

## Problem

A model-made review wrote one row in overwrite mode with `replaceWhere`, and the whole table was replaced. Each class read the
options that it knew from Spark's map, and nothing looked at the rest. Catalog settings and table properties had the same gap.

## Options considered

- **A list of dangerous foreign options.** The streaming source had one, with four names. Such a list is never complete, and it
  misses misspellings such as `replaceWher`.
- **A declared set for each operation** (chosen). `OptionSet` refuses every key that is not declared, and never prints the value of such a key, which may
  be a credential. Names ignore case, hyphens and underscores. Options that Spark itself applies are the exception, because
  Spark would not see `version-as-of`, and the query would read the head.

## What Spark does not pass on

- `saveAsTable` in overwrite mode has the plan of `CREATE OR REPLACE TABLE AS SELECT`. A marker interface on the data source tells them apart. We first avoided it, because
  it does not link before 4.1, and guessed from the provider and the absence of SQL text. The differential test showed that `writeTo(...).using("tablelog").replace()` then kept the old
  partitioning. Now we use the marker, and the version check runs when the parser is built, before any format lookup. The guess remains for the default format, which has no marker.
  It reads the SQL text from the table name's node, because in 4.2 the statement's root has none.
- With a dynamic session mode, Delta's `saveAsTable` replaces some partitions and Iceberg's replaces all. Either guess gives some ported job
  the wrong rows, so the write must say which it means.
- A second reference to a table in one query gets the options of the first, so a rule checks options before resolution.

## Schema evolution

`ACCEPT_ANY_SCHEMA` would turn off Spark's column resolution for all writes, so we did not use it. Spark's own evolution for `MERGE` alters the table during analysis,
and in 4.1 asks to narrow a `BIGINT` column for an `INT` source. Our first rule also altered the table before the write, and a `MERGE` that read its own target failed, because its source had
been resolved against the old columns. Now the target carries pending changes, which commit with the rows.

## Narrow types

`TINYINT`, `SMALLINT` and `VARCHAR(n)` used to become wider types. Storing the declared type in a property would let Spark enforce it, but not Flink, the Java API or the command line.
So a declaration is refused. A query's columns are still widened, because nobody declared a limit and every value is kept.

## One jar for two versions

Compiling against 4.2 showed three differences. One needed reflection (the last parameter of `resolveOutputColumns`). `CatalogManager` changed from a class to
an interface, which a second compilation would hide, so the profile `spark-4.2` runs the classes that were compiled for 4.1.
