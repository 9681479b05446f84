# A running writer lost its lease

**Problem.** Two model-made reproductions reported a deleted file under a live lease, which would break the promise on cleanup. Each had
to be classified as a fault of the product or of the checker.

## Commits to another table fill the server: the product

With 10,000 commits waiting for one table's log, a running writer of another table, with a 4 s lease, lost its file and got
`LeaseClosedException`. With 100 waiting commits it did not. The server counted a renewal as one more pending commit, and refused it at
8,192. Its own cleaner writes `mark_lease` and `close_lease` without passing that limit. The grace period counts only time in which
storage answers, and storage did answer.

A renewal could be refused or delayed in four places: the server's pending count, the principal's request rate, the table's queue of bytes,
and the commit loop's queue.

| Option | Verdict |
|---|---|
| Send the cleaner's records through the same limits | Rejected. A cleaner in another process, or a lucky one, still wins. |
| A second pending count for renewals, shared by all tables | Rejected. The renewals of one stalled table could fill it. |
| Renew directly in storage when a server refuses | Rejected. It adds competing log writers exactly when the server is behind, and needs a storage right that many writers lack. |
| Exempt renewals from the server's limits, bound them for each table, and put them first in the next log object | Chosen. |

A renewal with a predicate or a reservation is an ordinary commit, because it can be large. `LeaseRenewalTest` keeps the case.

## The benchmark stops its writers: the checker

`bench` suspends its clients at the end of a run, while a late cleanup pass may still run. The checker went on treating their leases as
renewed, and reported 180 violations in a run in which no file was deleted before the clients stopped. Stopping the clients now ends each
attempt's protection, as killing a client already did. A deletion one nanosecond before the stop is still a violation.
