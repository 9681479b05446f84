# One failed sort failed all later reads of the log tail

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** After a full heap, every scan of the affected entries failed until the next checkpoint. No answer was wrong.
- **Cause.** `TailSegment` kept its first future, even a failed one.
- **Fix.** A failed future is replaced.
- **Cost.** None.
- **Test.** `TailSegmentTest`
