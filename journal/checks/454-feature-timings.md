# 454: Each tour feature through each interface

[232](../232-seat-maps.md) had timed mostly HTTP. These are medians of three calls in ms, small / large, on a local cluster without TLS. The
machine ran other tests, so only large ratios mean anything. Each command of the CLI includes about 40 ms for its start.

| Feature | Small / large | Go | TypeScript | HTTP | CLI |
| --- | --- | --- | --- | --- | --- |
| Import with price levels | 1,000 / 64,000 seats | 77 / 598 | 43 / 334 | 44 / 280 | 144 / 492 |
| Best available of a price level that only the last section has | 1 / 64 sections | 8 / 6 | 19 / 7 | 9 / 15 | 58 / 93 |
| Confirm and refund a whole order | 1 / 256 seats | 9 / 7 | 7 / 12 | 10 / 11 | 117 / 177 |
| List all shows | 9 / 10,000 | 8 / 851 | 12 / 705 | 7 / 912 | 40 / 912 |
| List a show's reservations | 9 / 20,000 | 16 / 1,481 | 14 / 532 | 10 / 651 | 53 / 1,039 |
| List a customer's tickets | Among 9 / 20,000 reservations | 15 / 8 | 10 / 8 | 10 / 10 | 40 / 41 |
| Seat map, cached | 1,000 / 64,000 seats | 4 / 2 | 11 / 9 | 1 / 2 | 46 / 142 |
| Snapshot of the feed | 18 / 20,000 tickets | 346 / 120 | 328 / 151 | 338 / 179 | 190 / 174 |

Apart from the CLI's start and its drawing of a map, no interface stands out. The gap was a missing call: neither client could import a
manifest. Both now send it to the HTTP API.
