# A write with labels as one logged request

## Problem

A write with labels took up to four logged requests: one that checked the show's incarnation, two that resolved labels, and the write.
A successful search added one for the labels of its seats, which are new each time, so the cache did not help.

## Options

| Option | Verdict |
| --- | --- |
| Put the labels into the event | Two labels take 96 of its 128 bytes, and a result has no room for those of its seats. |
| Put the incarnation into the event, or link a guard event | The first plan. A key compares events, so a retry by index or through an older node would conflict. |
| Check nothing | Chosen. |

The check was no longer needed. Since rules version 2 a deletion retires the show's ID, and a label never changes. So whatever a node
has read of a show under those rules stays true. A replica sends no labels under earlier rules, and a node uses none from another history.

## Design

A node copies all labels of a show from a replica's state, in steps of 16,384 seats, into about 15 bytes per seat. The earlier cache took 230 per label,
and held a tenth of a tour.

- A label that the copy lacks is looked up in the log, so an import is visible at once. Finding it there schedules a new copy.
- A write to a deleted show or a removed seat is rejected by the cluster. The node then disables the copy, and answers as before. Such a request must
  apply nothing, so the copy serves only requests in which every chain names its show.
- Only the first load of a show delays a request, by at most 1 s. Without a replica's admin address, writes use the log.
- A full cache loads at most four shows per second.

## Not done

A range from a seat label over seats that are not numbered consecutively, such as 1, 3, 5, still takes a lookup first. An import can add an aisle, so
a copy of the aisles can be wrong. Checking in the state machine needs a flag in the event, and all eight are taken.
