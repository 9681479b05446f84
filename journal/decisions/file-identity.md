# A file's identity

## Problem

In format version 1 a file is its whole encoding. A removal, a plan and the log must therefore repeat all statistics: 690 bytes at 30 columns, and the values of deleted rows forever.
The encoding also had no room for a deletion vector, row ids or a partition specification.

## The hash

| Option | Outcome |
|---|---|
| Hash only the identity | The upgrade would scan 5 million files for a new digest and rewrite the checkpoint. A restore across the upgrade compares two kinds of digest. Old clients' appends, and Flink's saved source ids, still use the old one. |
| A flag for the kind of hash in each file | Writers must know the table's version when they describe a file, which Flink does days before it commits. Old files could never lose their statistics. |
| Keep the hash, and store it in a description that omits statistics | Chosen. It costs 10 bytes there and nothing elsewhere, and the upgrade is one record. |

Equality, order and cancellation in the index use only the identity. The stored hash is 64 bits derived from the omitted bounds, as the log's digests already are.

An identity is a prefix of the encoding, so a comparison must first find where one of the two ends. Each `DataFile` caches that offset. A hash must parse the identity too.
These are processor times for 200,000 files on a saturated host, each the best of 15 rounds, in three alternating runs:

| | Whole encoding | Identity |
|---|---|---|
| Sort | 203, 218, 125 ms | 273, 192, 284 ms |
| Digest | 3.2, 2.7, 1.9 ms | 15.5, 9.1, 16.3 ms |

The digest adds about 3 ms to a list of 50,000 files, outside the commit loop. Parsing once instead of three times gained little: it had taken 14 to 20 ms. [Later work](statistics-by-column.md#winning-back-the-cost-of-the-identity) measured the effect on plans, and reduced it.

## Why additions keep their statistics

A scan prunes additions and removals separately. A removal with fewer statistics is selected whenever its addition is, and the surplus is dropped. An addition with fewer statistics than its removal
could be selected alone, and a removed file would return. So the committer refuses it, and a merge of parts keeps an addition's description. Resume tokens became sort keys for the same reason: a whole
encoding can sort between an addition and its removal.

## What the attributes are designed for

These were the plans when the encoding was fixed. [deletion-vectors.md](deletion-vectors.md) records how the first two turned out.

- **Vectors.** The index is a multiset whose terms merge in any order, so "the newest vector wins" has no meaning in it. With the vector in the identity, a replacement is a removal and an addition, and
  the existing check that a removed file is live refuses a stale vector. Cleanup and restore must then compare paths, not files. Several files may name one Puffin object.
- **Row ids.** Outside the identity, an entry that numbers existing files would cancel itself, and no digest would cover the ids. Inside it, a hash of the bytes would make the commit loop visit 50,000 staged
  files. Hence the linear term: the digest grows by `first id * sum(f) + sum(f * (offset + 1))`, and both sums are known before the loop. The added version works alike. Numbering does not reorder a
  list, because paths are distinct. Every reader of an entry's added files must apply the assignment, and it must be logged only in format version 2.
- **Statistics by column.** A checkpoint can hold descriptions with their content hashes, and the columns elsewhere. A scan must give an addition at least the columns that it gives its removal. A writer that
  re-adds a file with a new vector needs the complete description. [That design](statistics-by-column.md) has its own entry.
- **Redaction.** A redacted log object keeps every digest. A replay can meet a redacted addition with a complete removal, which is the dangerous order above, so a scan must confirm any selected addition
  that omits statistics by a lookup without the predicate. Partition values are part of the identity: erasing those of a removed file needs a replay that matches by path, and drops both of its records. [A simpler design](erasure.md) avoided both problems.
- **Partition specifications.** A partition names its field ids, so files of several specifications can share the index. Key ranges must be computed for each specification, and a part's summary
  must stop assuming one list of fields.
