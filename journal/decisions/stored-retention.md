# A retention that outlasts defaults and drops

## Problem

With servers at `--retention 30d`, one plain `cleanup`, or one server without the option, deleted 23 days of history. A drop cleared the `retention` property with the rest of the
definition. Both faults affect existing tables, so a fix that needs the upgrade would have left them exposed.

## Where to store a chosen retention

| Option | Outcome |
|---|---|
| Servers set the table's property | It takes a table version and changes the definition under running jobs. It also turns a server's default into a minimum, which refuses cleanups that the manual allowed. |
| A header field and a record | Version 2 only. Version 1 would need a second mechanism, and the upgrade would race with it. |
| One object that is overwritten | Of two concurrent increases, the shorter can win. |
| Numbered objects, created if absent | Chosen. One mechanism for both versions, which the upgrade does not touch. It costs one GET for each pass, plus one for each increase ever made. |

The stored value only grows. If the latest choice won, a single `--retention 0s` would shorten every later default. The price is that one very long retention lengthens the default
until somebody sets the property. A server stores its retention in all tables when it starts, because it cleans an idle table only once a day.

## Dropped tables

The log already has the definition that preceded a drop, so a pass reads that version instead of keeping new state. It loads one old state for each dropped incarnation that is still
retained, and only when some version could expire. A table that is replaced every hour costs 168 such loads in a pass. A list in the header would avoid them, for version 2 only.
Retention is one version number for the whole log, so a dropped incarnation also delays the expiry of its successor's versions.
