# What a user's SQL may do

## Only reading

Requiring one SELECT statement was assumed to prevent writes. It does not: `FROM enable_profiling(save_location = ...)` overwrote a file,
and DuckDB's parser also accepts `COPY` and `DELETE` inside a `WITH` clause.

DuckDB's own `enable_external_access` setting applies to a whole instance, whose other statements must read and write data files. So
`ReadOnlyRules` checks the syntax tree against the query nodes and table functions that are known to read. Scalar functions are too many to list.
The volatile ones are refused by name, and a test compares that list with DuckDB's catalog, since reading the catalog would add 30 ms to each query.

A service that passes its users' SQL to `runQuery` would have exposed its local files, so the Java API now needs an opt-in for file readers.

## Subqueries in conditions

`id IN (SELECT id FROM 'keys.csv')` deleted every row when the file's column was `user_id`: the inner name bound to the table.
`EXISTS (FROM 'keys.csv' k WHERE k.id = id)` is the same mistake in reverse. A condition has no alias with which to name its table, so neither can be told
from an intended correlation. Each subquery is now bound alone first, and `EXISTS` is refused. Lookups by range are lost; lookups by key work with `IN`.

## TRY_CAST

Of 84 pairs of source and target types, 20 gave wrong rows for `TRY_CAST(x AS t) IS DISTINCT FROM NULL`. The first guess was
statistics propagation, but disabling it changed nothing, while disabling the expression rewriter fixed all 20. That setting is also
global. `IS NOT NULL` was right for every pair and means the same, so the faulty form is refused with that advice.

## Files in a statement that changes a table

DuckDB's reader took `1.000` for the key 1, skipped lines that it judged to be a title, and ran again in each round of a job. Such a file is now read once, by the parser for
input, into a temporary table with the file's name, which DuckDB prefers to the file. Rewriting the syntax tree was the alternative, but the user's SQL would then have to survive
being printed again. Leaving every column as text would break `id IN (SELECT ...)`, so a column gets a type if every value prints unchanged in it. JSON Lines has no header from which
to take the columns, and is refused.
