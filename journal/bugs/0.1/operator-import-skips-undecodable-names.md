# Import omitted names that are not UTF-8

Model-made directed tests of 9b1592aa found it.

**Symptom.** An import of three partitions, two with Latin-1 names, succeeded with the rows of one.

**Cause.** The listing decodes each name with replacement characters, finds no such path, and takes the entry for deleted.

**Fix.** The walk that refuses symbolic links also refuses a name whose text does not denote the same path. The listing is unchanged, because a stray name in a warehouse must not fail every listing there.

**Test.** `ImportTest.refusesNameThatIsNotUtf8`.
