# An overload hid a batch that a sequencer had

- **Found by** model-made tests of 0b923a3e, by reading.
- **Symptom.** A response without memory became `OVERLOADED`, which tells the sender that no sequencer has a copy. An append without a batch id could then be written twice.
- **Cause.** `UnaryCall` used one code before and after the work. It takes a response larger than the request's charge, such as a long error message.
- **Fix.** Such a response becomes `SERVER_UNAVAILABLE`, which leaves the batch undecided.
- **Cost.** None.
- **Test.** `BatchOverloadTest`
