# One conformance suite for four languages

**Problem.** Four clients must agree on statuses, operations and behavior, without four copies of each test.

| Option | Judgment |
| --- | --- |
| Each language interprets the data | Four matchers and four ways to start a cluster, which can each be wrong |
| **One runner in Go, and a driver process per language** | Chosen. A driver only converts a command to a call. The same drivers serve the fault tests, and are the application servers of the sell-out. |

The types of Python and Java are generated from `openapi.json`, which a test already derives from the server's types. Two templates per language keep them
small and readable; a general OpenAPI generator would also bring its own transport, which is the part that had to differ. The feed's line had no
schema, because it is formatted by hand. It has one now, and a test decodes the line of every operation with it.

The sell-out advances by order counts, not by time. A server that has sold its share of a phase refunds its further orders, so every fault meets
holds, confirmations and refunds from every language, however slow the machine is.

## What it found

- The view `packlog.tickets` took about 90 s for 6,000 tickets on a new table. A partial index of `delete_show` for its anti join shortened the test from 105 s to 15 s.
- Java's slow exit from a frozen gateway ([3151](3151-http-client-retries.md)).
- Go and TypeScript report `already_applied` as a rejection, and HTTP as a success. Python and Java must return it, because their own repetition causes it.
  Changing the older two would break their callers, so the suite states both.
