# Processor time in the simulation

## Problem

Real servers collapsed under overload, and no seed could: tasks took no time, and the simulated transport had no admission control, windows or cancellation.

## Design

A process has one core, whose tasks wait in arrival order. A task, a received call, an admitted call and a storage request each have a fixed cost. Measuring
real processor time would have made seeds unrepeatable. The costs are estimates, scaled so that a server commits about 300 times a second, because
a run at the real capacity would need over 30 times the events. Pings wait in the same queue as calls, which is harsher than a real server.

`OverloadSimulation` offers 3 to 10 times that capacity for 3 s, and requires that the backlog drains at half of it or more. With the seeded bug in which clients
ignore their windows, one seed finished 253 of 4,527 appends in 30 s. Without it, all took 17 s.

To end collapsed runs sooner, I tried to require that rate at every moment from the sixth second on. That is a stricter property, and 2 of 32 seeds
failed it without a seeded bug, so I returned to the bound over the whole backlog and traced one of them.

## What it found

A nearly idle client was advertised the window of the whole table. When a burst began, each of eleven clients sent that much, the committer fell silent for over a second,
and three servers then competed for the log. Two of 48 seeds failed even the overall bound or the check of latency afterwards. Now a window is at most twice the client's requests
in progress, plus a 64th of the server's limit.

| Window | Failed seeds | Drain rate without a restart, in commits/s |
|---|---|---|
| The client's share | 2 of 48 | 171 to 293 |
| Also limited by its current use | 0 of 48 | 236 to 275 |

This change has been measured only in the simulation.

## The running bound, restored

The rate is now required at every moment from the sixth second on. With that bound, 9 of 64 seeds failed, for two reasons that a trace of the calls showed.

Most were a fault of the model. A crashed process refused new calls at once, but left pending ones unanswered for 30 s, and a ping ignored its timeout. A client
whose ping was pending therefore never saw the restart. A real process's connections are reset when it dies, and now a simulated one's are too.

The others were a fault of the product. One idle client took the busy committer for silent and committed through another server. The committer lost that race and redirected its
whole queue to the winner, which then fell silent in turn. Now a server with many more requests than the winner keeps them for five more races, and a client whose commits wait for their
window allows the longest silence.

| Change | Failed seeds |
|---|---|
| A client keeps its window through an outage, which was my first guess | 8 of 64 |
| A crash resets pending calls | 5 of 128 |
| The committer keeps its backlog | 2 of 512 |
| A full window lengthens the silence timeout | 1 of 512 |

The remaining seed, 401, was five appends below the bound: after a restart, the load still moved twice between two cold servers. It passes after the later changes to routing.
With silent crashes restored in half of the seeds, seed 117 of 512 fails instead. Its server returns after 6 ms and answers every ping, so the lost calls hold their client's window for 30 s. A real ping would share their connection, and have it reset.

## Other gaps closed

Random seeds now draw cleanup steps as small as one file or lease, and their workers are principals that try to renew and close each other's leases. Seeded bugs in
both were detected within 100 seeds. Five workers rarely shared a log object through the inbox, so a wrong version in a receipt went unnoticed until a sixteenth of the seeds got twelve.
A seeded bug that lets a request and its own stored copy into one object was not detected in a search of 25 s, and is not among the patches.
