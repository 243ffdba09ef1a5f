# 2125: Check of the archive tools and of earlier releases

An independent check of entries 2040, 2041, 2080 and 2011, on real processes, in about 30 minutes.

| Tried | Result |
| --- | --- |
| 139 runs on copies of an event log's archive with three histories: files deleted, cut or corrupt, prunes complete or partial. Each went through `verify`, `tail --archive`, `restore`, and a read of the restored cluster. | No read succeeded with wrong events. `restore` accepts a corrupt file before its starting checkpoint; `verify` and the read then fail. |
| Data of 0.1, 0.2 and 0.3 after a kill, ticketing under random requests; their backups and archives | Equal feeds, no lost sale or event, one state hash from all backups |
| A rolling upgrade from 0.4 with a revert, under that release's Go client and commands | No failed request, equal feeds |
| The 133 TypeScript tests of 0.4 against this build | All pass. |

| Find | Fix |
| --- | --- |
| `tail --archive --from` with `--expect-through` succeeded with 200 of 300 events. Ops without events, which a restore had abandoned, reached the expected op of the later history. | Only the ops up to the restore count, and the command names the next offset. |
| `tail --archive` without an offset failed once a restored history's first file was pruned. | It searches the parent for the restored op. |
| A whole refund of 0.2 in a deleted show applied again, although another show had a loss that may be from 0.2. The upgrade looked for evidence before it marked such losses. | They count. So a cluster that began with 0.3, exchanged and refunded one seat then, and has deleted a show now needs operation IDs too. |
| `backup`, `restore` and `tail --archive` of 0.4 refuse rules version 4, which the upgrade page did not say. | An upgrade step |

**The rest of entry 2011 stands.** The history ID might have named the first rules, but only 0.4 encodes them there. A reservation ID might
have dated the order, but `NewID` was random through 0.4. The residue also arises if 0.4, not 0.3, deleted the last unmarked loss.
