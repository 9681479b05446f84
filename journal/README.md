# Journal

The record of why Tablelog is as it is, with what failed. It is model-made, and is no part of the manual or of the release archive.

| Directory | Content |
|---|---|
| [decisions/](decisions/README.md) | one file for each design decision |
| [measurements/](measurements/README.md) | runs, and where their time went |
| [bugs/open/](bugs/open) | one file for each known issue, under its name |
| `bugs/RELEASE/` | the other bugs, by the release during whose development they were recorded, or for which they were fixed |
| [bugs/reviews/](bugs/reviews) | reviews, and suspected bugs that needed no fix |
