# Naming a determinism error

**Problem.** Replicas compared one hash of the whole state, every 1.5 GiB of log. For a new state machine that has three
gaps.

| Gap | Fix | Rejected |
| --- | --- | --- |
| Results were in the state only while a session cached them. | A running hash of all results is an array of the state. Ticketing omits it, because its state hashes are released. | A hash of results in each acknowledgement needs a link version, and a backup acknowledges before it executes. |
| An application with little traffic would rarely checkpoint. | The primary requests a checkpoint after events, at intervals that double from 0.5 s to 5 minutes, and not within 5 minutes of heavy load. | A fixed short interval would put checkpoints into every burst. |
| One hash does not say where to look. | After a mismatch a replica fetches its peers' hashes per array, derived from their manifests, through the admin listener. | Sending them in every heartbeat. |

The range of ops starts after the last checkpoint at which this process saw the two replicas agree, or else at op 1.

If no two replicas agreed, all kept serving. [480](bugs/480-no-agreeing-majority.md) stops them.

The tests give one replica another array value, and all three different results. Under the race detector on a
busy machine, an outvoted replica once stopped without naming the array. It had waited 1 s for each peer, and could compare
only with their latest checkpoint; which of the two applied is unknown. It now waits 10 s, and peers keep four manifests.
