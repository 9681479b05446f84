# Strict parsers for text input

## The problem

DuckDB read CSV and JSON Lines, and generated SQL converted the values. Its readers are lenient, so a sentinel row, several
sniffing passes and regular expressions had grown around them. A model-made review still found silent changes: `25.000` in a
German export became 25, `"x" "y"` lost its quotes, a header became a row, and `1e-400` became 0. Ordinary files with mixed line
endings were refused, and one JSON line with five levels of `list<struct<...>>` took over 5 GB.

## The choice

FastCSV and Jackson's streaming parser now split the text, and `TextParser` is the only conversion from text to a type. Strings in
Parquet input reach it through a SQL function. The result is a stream of typed Java rows that does not depend on DuckDB.

- An ambiguous value is refused, with an option to declare its meaning. Refusing every `7.0` in an integer column would have been
  simpler, but pandas writes nullable integers that way, so only the shape of a grouped number is refused.
- A fraction is still rounded into a floating-point column, since no such column holds 0.1. An integer is not.
- `--skip-lines` counts physical lines. Counting records would leave no way to skip a title with a stray quote.
- A repeated header is refused rather than skipped, because the second file's columns may have another order.

It is not less code. The input classes grew from 1,380 to about 2,700 lines, because numbers, strptime formats and parallel
conversion had been DuckDB's work.

## Speed

The input has 5 million rows of `bigint, string, decimal(9, 2), timestamp, double`: 297 MB as CSV and 496 MB as JSON Lines.
Times are seconds for the whole `tablelog append`, on three cores of a host with a load average of 60 to 75. The CSV runs alternated.

| Path into DuckDB | CSV | JSON Lines |
|---|---|---|
| DuckDB's own readers | 6.5, 5.9, 6.4 | 14.6, 16.4 |
| Java parsers and the driver's appender (chosen) | 14.6, 13.7, 12.8 | 13.2 |
| Java parsers and a table function | 13.4, 11.0, 8.9 | 16.0 |
| The same with the parallel collector | 10.7, 9.5, 12.9 | |

**CSV became 2.0 to 2.3 times slower.** The goal was no loss, and it was missed.

The first guess was that the appender would be cheap. It flushes every 2,048 rows, and by itself took 5.6 to 6.8 s for these rows, or
about 5 s inside one transaction. A table function takes all rows in one statement. It has no binary or nested vectors, so those pass as
text; a test found that DuckDB's cast from JSON to a blob does not decode escapes. The table function was faster, but was rejected: when DuckDB reaches its
memory limit while the function stores a string, an uncaught C++ exception aborts the JVM. It is kept as
`experiments/text-input/table-function.patch`, which applies to the commit "Parse input strictly in Java, and let SQL only read".
The same test showed that the appender buffers 2,048 rows of any size, so it is now also flushed every 16 MiB.

With the table function, the profile was flat. In one run, splitting took 3.5 s of CPU time, conversion 7.6 s, the insert 5.2 s and the JIT compiler 4 s. Young
generations of 32 and 200 MB and huge pages made no difference above the noise. Two things were not tried: splitting the file at
record boundaries, which needs a second CSV scanner, and writing Parquet from the Java rows without DuckDB.

Appends now write Parquet from the Java rows, which recovered the loss; see [parquet-writer.md](parquet-writer.md).

## Limits

Three rows of 4,096 columns take 4.6 s, and 10,000 partitions of one row take 38 s, both with the table function and beside a running build. Those are the limits. An input with
100,000 partitions is refused in 1.7 s.
