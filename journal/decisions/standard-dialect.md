# Conditions: listing what is safe

## Problem

Conditions and assignments ran as DuckDB SQL, after a search for implicit casts that change a value. That search had ten classes and about 1,550 lines, and had to
reproduce DuckDB's name resolution for lambdas, joins, aliases and method calls. 26 bug files in this directory concern it, and several are regressions of each other.
It still let `(a, b) NOT IN ((1, 2))` delete `(1, NULL)`, let `2 OR id = 1` delete every row, [rounded assigned text](../bugs/0.2.0/rows-update-rounds-text.md), and
[dropped the minutes of a computed zone](../bugs/0.2.0/rows-computed-zone-drops-minutes.md). A construct that nobody had thought of ran unchecked.

## Decision

`ExpressionCompiler` walks DuckDB's syntax tree and writes new SQL, so a construct without a rule cannot run. It checks the kinds of operands, and asks DuckDB only for result types.
Text is parsed by the parser for input, and assignments pass through the converter for Parquet input, so an update stores what an append would.
The predicates for pruning derive from the generated SQL, by the translator that queries use. `--dialect duckdb` skips the compiler.

| Option | Why not |
|---|---|
| Check the tree against a list, and run the user's text | Row comparisons, division and casts of text need other SQL, so they could only be refused. |
| An evaluator in Java | It needs its own functions, and a join for key files. Not built. |
| Refuse every comparison of a `bigint` with a double | It refuses `count > score`. A check of each value refuses only those that a double cannot hold. |
| Round assigned numbers, as standard SQL allows | `amount = '1.005'` would be stored by an update and refused by an append. |
| DuckDB's `decimal_division` | It refuses a `decimal(38, 18)` when it binds. Its operator `/` divides as doubles. A Java function divides instead. |

The standard leaves the scale of a quotient open. Two integers give a double, as in Spark and in earlier releases; PostgreSQL truncates.

## Tests

`StandardDialectTest` compares deletes with a model of three-valued logic, and passed once with 1,000 generated conditions. `QueryTest` checks pruning in both dialects.
`ImplicitCastTest` keeps the cases of the earlier bugs. Those that use an unlisted construct are refused by default, and run in DuckDB's dialect.

One run compared 3,000 generated conditions on numbers, strings, times and rows with PostgreSQL 18.6, on 80 rows with nulls. The standard dialect gave the same
true, false or unknown for every row in 2,991. It failed in the other 9, on a number that a double cannot hold. DuckDB's dialect gave another result in 744.
