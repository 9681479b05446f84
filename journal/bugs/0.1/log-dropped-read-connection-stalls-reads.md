# A dropped read connection stalled reads for 40 s

- **Found by** a model tester, as a lead, and reproduced with a proxy that discards the bytes of one connection.
- **Symptom.** A read through a single healthy server failed at its timeout of 30 s, and a later one took 7 s.
- **Cause.** Pings use the commit connection. Only gRPC's keep-alive tests the two read connections, and it took 20 s to start and 20 s to fail.
- **Fix.** On read connections it starts after 15 s and fails after 5 s. The same read then succeeded after 17 s. Released servers refuse intervals below 10 s.
- **Cost.** A pause of a server for over 5 s can close a read connection, whose reads are then sent again.
- **Test.** `DroppedConnectionTest`.
