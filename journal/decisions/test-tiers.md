# One build for all tests, and a unit tier

**Problem.** `.ci/run` took 1,060 s on 32 idle cores. Maven starts a module only after the tests of its dependencies, so `core`, `client`, `server`, `cli` and the
fault tests ran one after another. Five further checks each built their own copy of the tree. A contributor could not run only the fast tests.

| Option | Result |
|---|---|
| More Maven threads | Not tried: the chain of dependencies is the limit. |
| Concurrent `-pl MODULE -am` builds in one tree | Not tried: they would recompile and repackage the classes that other tests are reading. |
| Install once, then run each Surefire execution in its own process | Chosen. The modules go to a repository inside the checkout, which is chained to the user's. |

The list of executions comes from the build's log, so a new module or execution cannot be left out. The launcher still builds its own copy, because that build is what it tests.

The first run failed the upgrade test, whose concurrent processes extracted the old releases into one directory.

The unit tier excludes a tag instead of selecting by name, so a build without the profile always runs every test. The classes that took over 18 s on an overloaded machine got the tag.
