# A client committed a file to the table of another store

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A client and its server had the same warehouse location on two S3 endpoints. An append succeeded, and the table then named a file that it lacked.

**Cause.** The server compared only the text of the locations.

**Fix.** Before a catalog first commits files, a checkpoint, a baseline or an export through a server, it reads the server's newest log object from its own
store, and compares the checksum. The table's id was rejected as evidence, because a copied warehouse has the same one.

**Cost.** One read from the server and one GET for each catalog. A released server reports no checksum, so only the object's existence is checked. A client that
may not read the log is not checked, nor is another process that writes under a serialized allocator.

**Test.** `OtherStoreTest`.
