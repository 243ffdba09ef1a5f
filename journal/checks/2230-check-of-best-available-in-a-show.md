# Check of best available in a show

An independent check of journal 2220, by reading and on real processes.

Ten HTTP clients compared each status, section, seat and count with an oracle that shares no code with the reference model. They
mixed searches, lists, redeliveries, chains that roll back, blocks, imports into open shows, allocations, customer limits, expiries and
deletions. The cluster began as 0.4, was upgraded, and then had 12 faults: kills, pauses and three empty disks. About 14,000
searches, 2,600 redeliveries, 2,100 counts and 1,800 rollbacks agreed, and the state hashes were verified. Suspended holds were
checked only by the differential test.

| Find | Fix |
| --- | --- |
| Go: `WithClass` dropped one earlier price level, but kept two. | It keeps any number. |
| Go: `WithPriceLevels` and `WithSectionRange` changed the section ID of other holds. | The event becomes invalid. |
| TypeScript: `holdInShow` ignored `sections`, and searches of a section ignored `priceLevels` and `sectionGroup`. | An error. |
| `set-ranking --rank` removed the section's group. | An omitted flag keeps its setting. |
| An import with ranks failed halfway before rules version 4, and left blocked seats. | It fails before its first write. |
| A manifest that 0.4 accepted can fail on a column `Section Group`. | An upgrade step. |

The Go packages keep every exported declaration of 0.4. Its TypeScript tests and examples compile, except one that implements an internal interface.

| On a loaded machine, ms | After a restart | After a change of one class |
| --- | --- | --- |
| The first search of 100 sections of 500 seats | 0.3 | 0.03 |
| 1,000 sections of 1,000 | 6 | 0.13 |
| 40,000 sections of 25 | 39 | 19 |

After 1,000,000 holds of one show expire in one second, the first prepare takes 1 ms, or 4 ms if a rejection needs every section.
The sweep then takes 400 to 500 prepares of about 1 ms (`BenchmarkMassExpiryInShow`).

The test of scan weights had been restricted to rules version 3, and now covers 4 again. The simulator's new operations and the
three new events of `listEveryWrite` weaken no assertion.
