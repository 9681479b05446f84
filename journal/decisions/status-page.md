# One view from any server

The status page showed only what had passed through its own server. A killed stream appeared as "root, pid 12282, open", a store that failed every PUT
looked healthy, a stopped server stayed a member, and a busy table showed 0 commits/s on the standby.

| Figure | Source | Rejected |
|---|---|---|
| Rate | The difference between the log's versions at two refreshes, computed in the browser. | Asking the committer omits direct writers. |
| Writers | The batch index and the log, through the client's `listWriters`, every 10 s for the selected table only. It costs three reads for each writer. | Remembering the commits that the server saw loses a stream that died before a restart or a failover. Leases omit upserting streams, which have none. |
| Members | The list that the server last read from the catalog, and a ping of each member for each refresh. | Reading the list for each refresh shows a new server a few seconds earlier, but lets a page view change the server's membership. |
| Storage | A GET and a PUT of `readiness.probe` for each refresh. | The GET alone succeeded while every PUT failed. |
| Refusals | One element for each table, principal, writer id and reason, with a count. | A queue of ten for each table let one job displace all others. |

Latencies, refusals and the maintenance backlog remain those of one server. The page does not show sequencers or replicas. It cannot show a refusal
that the client decides, such as a batch id that another operation used.
