# A denied drop was reported as an unknown outcome

Found by model-made tests of the fix 07468b0b. With a direct writer's role, `drop sales.orders` exited with 4 on every attempt.

**Cause.** Storage's denial of the pending entry in the catalog had the code `INTERNAL`, which leaves a commit undecided.

**Fix.** That step precedes the table's log, so its denial is `PERMISSION_DENIED`, also for a rename, an undrop and a repeated create. A server whose own role is denied still answers `STORAGE_UNAVAILABLE`. There is no cost.

**Test.** `CatalogDenialTest`.
