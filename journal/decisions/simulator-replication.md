# Simulator replication: a per-key protocol instead of a consensus library

## Problem

Every guarantee of Tablelog rests on the store's create-if-absent, so the stand-in must stay linearizable when a node returns with an old or empty
disk, and when all nodes restart at once. A paused replica must add no latency, because benchmarks pause the busiest node.

## Options

| Option | Assessment |
|---|---|
| A Raft library, one group per three nodes | Not built; judged from the protocol. Raft assumes that a node keeps its vote and its log. A node cannot tell that its disk is old, so each restart would need a membership change, which needs a majority that a full restart does not have. A paused leader costs an election timeout. |
| Primary and backups | Not built. It has the same pause problem and needs a lease, so safety would rest on clocks. |
| CASPaxos per key, any node proposes | Chosen. No leader, so the first two replies decide. It costs two rounds per write, which fit inside the injected latency. |

With one of three replicas stopped by SIGSTOP, `s3-express` PUT and GET medians were 17.0 and 4.8 ms, the same as without it (`ClusterBenchmark`,
32 clients, shared machine); the p99 rose from 39 to 53 ms and from 13 to 17 ms.

## One epoch instead of incarnation vectors

The first plan gave each node an incarnation number and compared vectors in every reply. Working through it showed two gaps. Two surviving nodes can hold
different vectors forever if the third dies while it registers. And a reader that re-sends an old accept request bypasses a promise that a restart erased.

A single epoch per group, as the most significant part of the ballot, closes both. Raising it at both peers is a Paxos prepare on all keys. It also means
that promises need not be durable, so a write costs one `fsync` and not two.

The price: a restarted node needs both peers before it votes. With one node gone for good, restarting another stops the group until the first is replaced.
That follows from not trusting the disk.

## Three details that correctness needed

- **At most once.** A proposer whose accept round is preempted cannot tell whether another proposer completed its write. Repeating it can resurrect a
  deleted object. Values carry the ids of their last 32 writes; beyond those the client gets 500.
- **Unconfirmed copies.** Catch-up may copy a proposal that was never chosen. With the original it would form a read quorum, and a later restore of an
  older disk image could bring back a higher ballot. Such a copy gets a marked ballot, so the next read runs a full round. `ProposalTest` has this case.
- **Addressee ids.** A node of another cluster that takes a stopped node's port would have voted. Each request now names its addressee.

## Does the check find bugs?

Each of these was put in by hand, and each made a test fail:

| Seeded bug | Found by |
|---|---|
| Catch-up copies nothing | `LinearizabilityTest` |
| A read returns the highest ballot without repair | `LinearizabilityTest` |
| A proposer forgets its earlier accepts | `LinearizabilityTest`, `ProposalTest` |
| Replicas accept proposals of an older epoch | `ProposalTest` (the random test was not run on this one) |

The first workload chose a random node for each request. All clients then waited on the faulty node, and the test passed in 254 s with 14,000 calls.
With clients pinned to nodes it makes 26,000 calls in 19 s.

Two long runs passed: 72 faults and 309,000 calls (seed 7), and, after DeleteObjects was batched and added to the workload, 48 faults and 150,000 calls (seed 11).
