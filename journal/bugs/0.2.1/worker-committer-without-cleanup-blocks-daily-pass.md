# A committer without cleanup kept every server from cleaning

Found by model-made tests of 0b923a3e. While a server with `--no-cleanup` committed to a table, the other's daily pass skipped it, and a deleted row stayed.

**Cause.** A recent commit of another member was taken as proof of its cleanup.

**Fix.** The daily pass always runs.

**Cost.** Each server runs one pass a day over each active table, and commits its decisions beside the committer.

**Test.** `CleanupSchedulerTest.cleansTheTablesOfAServerThatDoesNot`.
