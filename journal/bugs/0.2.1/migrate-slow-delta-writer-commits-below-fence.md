# A slow Delta writer committed below the fence

Model-made tests of 0b923a3e found it.

**Symptom.** After the operator deleted what `--list-source-files` named, a paused job committed a version that the adopted table never got.

**Cause.** A writer meets the fence only through conflicts, and the list freed the versions below it.

**Fix.** The list omits commit files, and `purge` empties them, which erases their statistics and keeps their versions occupied. That covers earlier adoptions too. The fence's text as their content lost: a listing shows that a file is empty, so later purges read none. Cost: `purge` needs the right to write in `_delta_log`.

**Test.** `SourceErasureTest.emptiesCommitFilesSoThatASlowWriterStillConflicts`.
