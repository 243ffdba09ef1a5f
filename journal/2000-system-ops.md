# System ops and the frame of rules version 4

## Problem

Facts about the whole cluster, such as the first op of the log or a confirmed checkpoint, were in no log. Each replica
inferred them from side files, and most of the 45 known losses and wrong answers of version 0.4 were such guesses.
The formats had no space: the prepare header used all 128 bytes, and all 30 reserved array IDs were taken.

## Decisions

The options were compared by reading the code. None was timed, because a request passes through none of them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a system op is logged | A prepare of its own, marked by a flag. A reader finds it from the header, without decoding a pack, and no gateway can send one. | A batch kind in a pack. It needs a gateway and a session, pads to 128 bytes, and the primary would have to decode each pack to refuse a forged one. |
| Encoding of ops and state | JSON. The same types serve the log, the admin route and `status`, and decoding gives the copy that makes a rejection atomic. | An encoder for each op. It would be faster, which matters only once the state is large and changes every second. |
| Which op starts the format | The first prepare with rules version 4, which the primary already logs once every replica has announced those rules. The state records its op. | A separate op. It would add a period with the new rules and without the system state. |
| Array ID | A second reserved range, from 0xffffff00 | Sharing the array of layouts, which the state hash excludes |
| Membership epoch | The unused high byte of the prepare's flags, and a u64 in peer messages | The high byte of the prepare's format version. Version 0.4 would report such a log as malformed instead of as too new. |
| More than 6 members | An extension of the peer header that carries its size | A second fixed header, which needs two parsers for as long as upgrades from 0.4 roll |
| Actor | Pack format 2, with 4 more bytes per batch | The bits of the sales channel, which allow 128 values for 100,000 credentials |

A new field of the state must be omitted while it is zero. Otherwise two builds would encode one state differently,
and their state hashes would differ.
