# Concurrent time-travel reads reported a corrupt log

**Found by** `ReplaySharingTest` on a saturated machine: "Log object 26 cannot follow sequence=24".

**Cause.** While `ReplayCache` extended its list of states, a shared read ran another load on the same thread, which extended the list too. A state was then added twice,
so later loads failed, or got an earlier state: the test got sequence 59 instead of 60.

**Fix.** The list grows before each read starts.

**Test.** `StateMemoryTest.loadsTheRightOlderStateAfterALoadWithinAnother`.
