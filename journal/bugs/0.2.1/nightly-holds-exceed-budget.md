# nightly-holds-exceed-budget

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A transaction that kept losing its holds delayed appends for over half of the time, not a fifth.
- **Cause:** The budget forgave any debt above 1 s. A turn beside upserts also got holds beyond the budget, because faster requests took all of it.
- **Fix:** The budget keeps its whole debt, and grants holds in the order of the first requests, which replaces the exception. A statement asks for no hold that is far shorter than its round.
- **Cost:** After a hold of 10 s, no transaction of the table gets one for up to 40 s, instead of 5 s.
- **Test:** `HoldTest.repaysTheWholeDebtOfALongHoldEvenBeforeATurnBesideGroups`, which replaces the test of the exception, with the seeded bug `hold-debt-forgiven`;
  `HoldTest.keepsTheNextHoldForTheFirstRequesterUntilItsTimeout`; `WriterDelaysTest.failsWithoutAHoldIfNoRoundCanFitInOne`.
