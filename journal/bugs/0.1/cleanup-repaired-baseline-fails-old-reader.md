# 9b1592aa could not read a version after the repair of its baseline

- **Found by** a model tester.
- **Symptom.** The read failed with an error that named the lost baseline.
- **Cause.** That release keeps the first baseline that it sees with a given sequence. It starts at the hinted object, which named the lost one.
- **Fix.** A repair moves the hint past its record. A running process of that release must still be restarted.
- **Cost.** One PUT for each repair.
- **Test.** `RepairedBaselineTest.movesTheHintToAnObjectThatNamesTheNewBaseline`. The command line of 9b1592aa also failed after a repair without the fix, and succeeded with it.
