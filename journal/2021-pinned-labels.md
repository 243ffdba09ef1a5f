# 2021: A deleted show's labels stay until its last key expires

**Problem.** A keyed retry needs its labels to be compared with its first attempt. The state kept the last 262,144 deleted labels, so
later deletions turned a retry within the key window into 410 ([651](bugs/651-keyed-retry-with-labels.md)). Nothing recorded which labels a
key could still need.

| Option | Result |
| --- | --- |
| Refuse `delete_show` until the show has had no write for the key window | Not built. Every script that closes and deletes a show would fail for 11 minutes. |
| Pause reclamation instead of evicting a young label | Failed in 651: deletions without any key stopped freeing space, and one show blocked all later ones. |
| A table as large as the ceiling of labels | Failed in 651: 41 GiB of address space. |
| Defer every show that has a live key | Not built. A small cluster could not replace a show for 11 minutes, although its labels fit the table. |
| Record each show's last key expiry, pin those labels in the table, and defer only a show that does not fit | Chosen. |

The executor tells the inventory the expiry of each new key, which costs a keyed request one cached lookup of its show per event. Other
requests pay nothing. A deferred show has already freed its seats, tickets and tombstones, and blocks no other deletion. Its labels,
slots and sections count against their limits until its last key expires. That needs more than 262,144 deleted labels within a
key window, which is the case that lost the first result.

The redelivery of an operation ID weeks later can still get 410 with the outcome `unknown`. That answer is true, and is the contract.
