# The identity of a stream

## Problem

A stream that loses its checkpoint reads its input again. Commits 9b1592aa and 6a28fa52 recognized it by a fingerprint: Spark hashed each source with the query's constant columns, and Flink hashed
paths, topics or serialized operators. Each model-made test pass found another pair of jobs that got the wrong verdict, and each fix added a case, until both had about 1,270 lines.

No comparison can work. A query that tags its rows `'run-1'` and then `'run-2'` is one stream, and one that tags them `'eu'` and `'us'` is two. The first doubled its input.

## Options

| Option | Result |
|---|---|
| A random id for each checkpoint (667468c) | A lost checkpoint doubles the input |
| Fingerprints | They doubled rows after some edits, and refused unrelated streams after others |
| A mandatory `writer-id` | Exact, but a first stream would need an option |
| One default id that a start claims with an empty commit | Not built. A job that fails before its first stored state would find its own claim when it is submitted again |
| One default id that its first commit uses up | Chosen, as `DefaultStream` |

Concurrent starts need no protocol: all want batch 0, with different source ids, and the log accepts one. A loser that gets its own id must not fence the winner. Spark took a source id without a query id for one of its first
release, which would have fenced a Flink winner, so every foreign source id under the default id now names another stream.

The id stays used after a truncation or a restore. Freeing it needs generations, a search for undone batches and a fence for each former writer.

## Cost

A second stream on a table, a reload, and a second bounded Flink job with checkpoints each need a `writer-id`. So does a first stream on a table that a Flink batch job of an earlier release wrote, because that id has the form of a stream's.
A stream on a table of format version 1 commits a rollback fence before each micro-batch. In exchange, no stream makes registration commits.

## Tests

`DefaultStreamTest` has each earlier form of id, with only batch 0. Spark's `StreamWriterIdTest` and Flink's `RerunTest` cover edited jobs, concurrent starts, and failures before the first state.
