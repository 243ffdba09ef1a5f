# 4180: A check of the manual and the status page

The quick start, the tutorial and the on-sale guide were run in a fresh clone, and the status page was watched in Chromium while
nodes were paused and killed.

| Finding | Change |
| --- | --- |
| Ctrl-C made `packlog dev` kill its nodes. The archive then lacked the last acknowledged requests until the next start, which showed in a rehearsal of moving an archive. | It stops them gracefully, in about 0.6 s. |
| The on-sale guide had no gateways, presale or signs to watch, and no test. | It has them, and `TestOnSaleGuide` runs its commands. |
| Two pages said that the number of replicas is fixed. The TypeScript package had version 0.3.0. | Corrected |
| No browser test had a node that hangs. The page was right: it dimmed everything 1.2 to 2.2 s after each fault, or said `unavailable`. | `TestStatusPageWhileItsNodeIsPaused`. Chromium's virtual time stops while a request is pending, so it runs in real time. |

## The length

The guess was that much of the manual is said twice. A comparison of all pairs of sentences on different pages refuted that: apart from
retries and the move of an archive, the similar pairs were mostly definitions of one line. Merging those two topics, and moving what
concerns earlier releases to the upgrade page, saved about as many words as the on-sale guide, the glossary and the unpacked table rows
gained. The manual still has about 73,000 words. A much shorter one would have to drop limits, formats or runbooks.
