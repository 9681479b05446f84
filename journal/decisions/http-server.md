# The HTTP server

## Problem

The JDK's server wrote each response from a blocked thread, and nothing bounded the encoded plans that waited for one. A hundred unread
responses stopped the catalog, and 2,000 concurrent plans exhausted a 4 GB heap.

## Design

Jetty 12's core API reads and writes without blocking. A request takes a permit from the same admission control as gRPC, so HTTP has no limiter
of its own: the per-endpoint semaphore and threads, and the planner's semaphore, are gone.

- **A client is a principal and an address.** HTTP/1.1 needs a connection for each concurrent request, so fairness by connection would give a
  flood 2,000 shares. The cost is that clients behind one proxy, with one token, share one turn.
- **Small plans do not queue behind large ones,** even from the same client. The size is known only after the index is read, so the planner
  reads first. If the page is large and scan memory is not free, it drops the page, waits, and reads again. Keeping the page would let
  thousands of waiting requests hold memory that nothing counts.
- **Disconnects are polled.** Jetty does not read an HTTP/1.1 connection while a request is handled. Registering a read interest would race with
  Jetty's own when the response ends, so a timer reads one byte every 250 ms instead. If that byte belongs to a pipelined request, the response
  closes the connection.
- **A request without a body holds no memory until it has a response.** My first version charged it from its arrival. `/metrics` then counted
  itself, so its gauges never returned to zero, and an existing test caught that.

Netty, which gRPC already ships in shaded form, would have needed routing, limits and draining written by hand. I did not build that variant.

## Measurement

`experiments/machines/run-rest-flood`, three times on each version, with a table of 100,000 files and a server on 4 cores with a 4 GB heap. One
client floods with unfiltered plans, and another is timed. Cells give the range of the three medians, and the slowest request.

| Flood | Timed request | JDK's server | Jetty |
|---|---|---|---|
| None | one partition | 6 to 10 ms; 86 ms | 7 to 11 ms; 98 ms |
| None | first page of all files | 59 to 80 ms; 365 ms | 73 to 88 ms; 253 ms |
| 100 unread responses | one partition | no answer in one run; 4.4 and 7.3 s at worst in the others | 6 to 8 ms; 143 ms |
| 2,000 connections | `/iceberg/v1/config` | no answer in 10 s | 2 to 7 ms; 582 ms |
| 2,000 connections | one partition | no answer in 10 s | 6 to 13 ms; 1.5 s |
| 2,000 connections | first page of all files | no answer in 10 s | 215 to 373 ms; 2.6 s |
| 2,000 connections | `OutOfMemoryError`s | 23 to 28 | 0 |

A second after the flood's connections closed, the server used no measurable processor time. I did not establish the cause of the slowest requests;
the arrival of 2,000 requests at once is the likely one. The flood itself got only 13 to 21 pages of 4 MB a second, because Iceberg's JSON
writer takes about 70 ms for each.
