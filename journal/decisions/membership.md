# Membership

**Problem.** Every process had a fixed list of servers. After all servers were replaced, running clients stayed in direct mode, at 55 GET/s each.

**Decision.** A server lists its address in the warehouse's catalog, and repeats that check every 10 s. Clients and servers add the listed addresses to their configured ones.
[operations.md](../../docs/reference/operations.md#discovery) has the rules. The options below were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Use a listed address without a ping | A client with storage rights but no token would stop working when a server with tokens registers. A stopped server would cost each new client a failover. |
| A server removes its address when it stops | After a restart of all servers, clients would have none, and load their tables at once. Cleanup would forget the retention of a stopped member. |
| Send a token to any listed server that the JVM's trust store accepts | Whoever can write the list can get a public certificate for a host of their own. |
| Servers report the members in their answers | That does not help once all known servers are gone. |
| Embedded servers register by default | They use free ports, so each start would leave an entry. |

**Cost.** A client without configured servers reads the catalog before its first request, which takes two round trips, and pings the listed servers. It waits at most 2 s for both. `--servers none` avoids that, and
the benchmark's direct mode and cold starts use it. An active client sends two GETs every 30 s.

**Limits.** Stopped servers stay listed until an operator removes them. A format upgrade checks only the servers that the client uses, and so not a listed one that is down.

**Test.** `MembershipTest`.
