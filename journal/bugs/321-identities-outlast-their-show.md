# 321: Identities outlast their show

## Problem

A deletion freed a show's operation tombstones. A confirmation or refund of a whole reservation names no show, so its redelivery
then applied to seats that the reservation had taken elsewhere, even with an operation ID.

## Options

| Record | Fault |
| --- | --- |
| For ever | Each order would leak a tombstone. |
| While the reservation exists | A whole refund removes the reservation, and its ID can take seats again. |
| None; require a show | An order of several shows would need a read first, which the operation exists to avoid. |
| For a time after the deletion | Deleting a show whose sale ended long ago would free nothing. |
| **While the show exists, and at least 30 days after the event** | Chosen. A write is logged within 30 s, a key lasts 10 minutes by default, and a hold 7 days. |

One rule covers every operation tombstone, so it also covers the CLI's transfer of a whole reservation, whose events name the
seats that it has just read. The day is in unused values of the tombstone's key, so no record grows. A sweep per day frees the overdue
ones. Until then they reduce the table that the quotas divide; otherwise holds could fill it, and a paid confirmation would fail.

A redelivery that names no show is still new if it is more than 30 days late, all its shows are deleted and the reservation has
other seats.

## Evidence

`TestNoStepAppliesTwice` has a second alphabet of 20 steps: whole-reservation operations on two shows, and a deletion. With 4 steps
before the last, it found 8 violations in 41,800 histories for each kind of section before the change, and finds none now.

## IDs deleted under rules version 1

If such a show's records were not yet freed when rules version 2 started, its holds became detached tickets, although its ID was free.
A new show with that ID then seemed to have expired seats in the old orders, which could not be confirmed whole
(`TestShowThatReusesAnIDOfRulesVersion1InheritsNothing`: 5 seats for 3). A ticket is now detached only if its show's ID is retired.

The state has no trace of the other IDs, so no rule can refuse them, or a late event for the old show.
