# Conditional replacement in a directory

## Problem

Erasure replaces an object only if its ETag is unchanged, and a file system has no conditional rename. The first version took one file lock for every overwrite and deletion, on the assumption that
commits only create. They also put data files, and 64 waiting puts occupy all threads of a store, so reads would wait too. A test that stops two processes with `SIGSTOP` at random moments showed it:
a put of an unrelated key was still waiting at the test's timeout of 30 s.

## Options

| Option | Outcome |
|---|---|
| A lock for each key | Not built. A stopped process would still block a log pack's writers, one thread after another, and erasure. |
| A lock that expires | Not built. Its holder could resume between its check and its rename, and bring back a pack with erased values. |
| A new file name for each version | Not built. Readers of the released format expect one name. |
| Revocable intents | Chosen |

Each change renames through an entry of its own in the staging directory, and first deletes the conflicting entries of others. The kernel then fails the rename of a process that resumes too late, and it retries.
A deletion moves the file into a directory of its own, because an `unlink` cannot be revoked. Two changes can revoke each other, so retries have random delays.

The cost is a link and a listing of the staging directory for each put, and a directory and a listing for each deletion; it was not measured. `LocalProcessesTest` completes every kind of operation in each of 200 stops,
and a counter that three processes increment loses no update.
