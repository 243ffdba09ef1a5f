# Trailer layout

## Problem

One prepare holds up to 7,000 batches of different clients. Each needs its boundary, its identity for
deduplication, and a way for the client to notice a wrong split (F2). At 4.5 events per request and
52 bytes per compressed event, every trailer byte adds about 0.4% to the replicated bytes.

## Layouts weighed

The sizes are computed; only the chosen layout was built.

| Layout | Bytes per batch | Overhead at 235 bytes of events | Verdict |
| --- | --- | --- | --- |
| TigerBeetle: a u16 count per batch, padded to the element size | 2 | 1% | All its batches belong to one session, which the prepare header names. Ours do not. We took the counts and the prefix sum. |
| Kafka: a header in front of each batch with producer, epoch, sequence and checksum | 61 | 26% | It has the identity, but interleaved headers break the fixed stride that compression and the event view need, and a checksum per batch repeats the pack's. |
| Offset and length per batch, full 8-byte sequences | 32 | 14% | Random access, which nothing needs. Offsets can overlap or leave gaps, so there is more to validate. |
| **Session 8, sequence 8, distance to the lowest unanswered 1, kind 1, flags 1, count 1** | **20** | **9%** | Chosen. |
| The same as varints | about 11 | 5% | Saves 4% of the bytes, but the header alone no longer gives the raw size and the trailer's start, and keys need all 16 bytes. |

The window of 64 requests lets the lowest unanswered sequence shrink from 8 bytes to 1, and makes a
batch that violates the window unrepresentable or invalid instead of a case for the session table.

## Decisions that followed

- **Two levels.** A prepare is a concatenation of packs, each with its own trailer. Merging them into one
  trailer would save 48 bytes per pack, but the primary would have to decompress and rewrite every pack,
  and a backup could not use a copy that came straight from the gateway.
- **Keys in the identity fields.** The first idea for HTTP keys was an extra 128-byte event in front of the
  batch. That gives batches of 65 events and results that are no longer one per event. 128 bits of the
  key's SHA-256 in the session and sequence fields need no special case, and the reply checksum covers them.
- **Nested reply checksum.** It hashes the digest of the events instead of the events. The decode stage
  computes that digest once, and the reply cache stores it. Without it, a client that reused a sequence
  for other events would get the old results under a checksum recomputed from the new events, and accept them.
- **A malformed pack fails alone.** In TigerBeetle one malformed batch invalidates its request, which has
  one sender. Here the gateway validates each batch first, so a malformed pack is a gateway defect, and
  skipping that pack is the smallest deterministic answer.
