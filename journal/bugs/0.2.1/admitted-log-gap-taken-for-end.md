# admitted-log-gap-taken-for-end

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With 40 log objects lost after an old hint, and listings of 4 s, a query returned 14 of 80 rows, and commits went into the gap.
- **Cause:** After 2 s without the listing, the probed head was taken for the end.
- **Fix:** When the listing is late or fails, the process probes eight doubling distances, and the 32 keys from the newest pack. Only an existing log object counts, so a stale pack refuses nothing.
- **Cost:** Nine more requests in such an opening.
- **Limit:** Without listings and packs, a remainder between two probes stays hidden. [No finite set of probes finds every gap](../open/log-gap-after-old-hint.md), and waiting for the listing has twice failed undamaged tables.
- **Test:** `LogGapTest.findsTheHeadBeyondALongGapWhileListingsFail`. `findsTheHeadBeyondALongGapWithoutPacksWhileListingsFail` is an expected failure.
