# Decisions in the commit protocol

These were made before any code ran, from the invariants. Speed measurements are in
commit-designs.md and performance entries.

## "A path is added once, ever" without a path index

A blind append may not load the file index, yet a client could commit the same files under two batch
ids. Cleanup also has to tell a closed lease's committed files from its orphans.

| Option | Cost |
|---|---|
| Look each path up in the file index | I/O on every append, and it misses files already compacted away |
| A set of path hashes in each lease | 8 bytes for each file in every manifest: an estimated 2.9 MB at 3,000 writers, three times the log that a checkpoint summarizes |
| Path hashes in the sorted runs | A lookup for every append after a failover, and a second kind of key |
| **Numbered uploads inside a lease, each consumed once** | One range for each lease, since numbers are nearly dense |

Uploads also let a Flink commit take files from many leases. For cleanup, each lease sums the hashes
of its committed keys. When a listing has the same sum, no log needs to be read.

## Redirect instead of forwarding

The starting design has a losing server forward requests to the winner, with rank breaking ties. I
built a redirect: the answer names the server that wrote the newest object, and the client goes
there and stays. Reasons:

- The client knows whom it cannot reach, and says so in the request. A forwarding server would need
  a failure detector of its own.
- Servers need no credentials for each other, and a request cannot gain rights on the way.
- Preferring rank 0 after its return starts a race that it usually loses, because the incumbent
  starts its next PUT while the challenger is still reading the last object. Following the newest
  writer has no such race.

Two servers cannot redirect to each other: each has applied its own objects, so each would need a
newer view than the other. The price is that a direct client with no configured servers has nobody
to be redirected to, and has to win races against a busy server. commit-latency.md bounds that wait.

## Time travel from old checkpoints, not from a multi-version index

An index with an added and a removed version on every file would serve all retained versions. With
7 days of retention and compaction running all the time, it would hold several times more dead files
than live ones. Instead every log object names its checkpoint, superseded parts stay until retention
passes them, and the last 2,048 states stay in memory for pages and recent versions.

## The garbage chain

Cleanup must cost in proportion to the garbage. Reading the log between two retention decisions costs
1.4 million GETs a day at the target load. A list of removals in the manifest would grow with the
retention period. So each object names the last 8 objects that made garbage, and cleanup walks that
chain backwards, 8 at a time.

## Refusals wait for the head

A refusal from a round that wins its object is confirmed by the create. A refusal with nothing to
write first confirms the head outside the loop, and is then decided again. My first idea was to
require that the head had not moved during the probe. On a hot table that starves. It is enough that
the state includes everything from before the request arrived, because the causes are irreversible.

"File not live" is not irreversible by itself, since a restore can add the file again. So a restore
counts as a conflicting removal of the files that it adds.

## Timestamps are not forced to be monotonic

Raising each timestamp to its predecessor's would let one clock that is a year ahead misdate the log
for a year. A timestamp is raised only by up to a minute. Retention uses the store's clock instead.

## The Spin model

The first version missed two of its eleven seeded bugs, both through faults in the model:

- "Retention ignores a pin": no actor but the pin's holder removed the pinned file, so nothing was
  ever deleted. The model now asserts that the pinned version is retained.
- "Read from a stale state": Promela runs a local initializer when the process is created, so the
  reader's lower bound was always version 0.

A scenario with five actors held in 31 million states and about a minute. I cut it to four actors to
save time, which lost the case of a restore that races an expiring pin, so it is back as scenario 6.
