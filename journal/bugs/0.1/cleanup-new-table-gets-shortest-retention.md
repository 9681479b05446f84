# A new table got the shortest retention of any server

- **Found by** a model tester.
- **Symptom.** With members at `--retention 30d` and `1s`, new tables lost their history within seconds.
- **Cause.** A table was protected only once the member with the longer retention had stored it there. A first fix listed the tables five times in each cleanup interval. That left a race, and did nothing while that member was down.
- **Fix.** Each member stores its retention in the warehouse when it starts. Every pass of a server reads those of its other members, uses the longest, and stores it in the table. One object for the whole warehouse would have kept an operator from ever lowering the value for new tables.
- **Not covered.** A server that is no member, or of an earlier release, still has only the listing.
- **Cost.** One GET for each other member in each pass. A server with `--retention` lists the warehouse once a minute.
- **Test.** `ServerRetentionTest.usesTheLastRetentionOfAMemberThatIsDown` and `storesItsRetentionInATableThatIsCreatedLater`
