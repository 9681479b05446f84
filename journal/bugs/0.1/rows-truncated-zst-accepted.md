# A truncated `.zst` file was committed in part

Model-made directed tests of 9b1592aa found it.

**Symptom.** A file of several frames, cut inside the first block of a later frame, loaded without an error.

**Cause.** zstd-jni's stream reports a clean end if a later frame has produced no output yet.

**Fix.** `StrictZstdInputStream` calls the streaming decoder, and requires the file to end where a frame ends. A cut exactly between two frames leaves a valid file, which no reader can detect.

**Test.** `IncompleteInputTest.refusesEveryTruncationInsideZstandardFrame`.
