# 061: The client's retry core

## Problem

One retry logic serves the public client, the simulator and a load generator with 60,000 sessions per run and millions
of requests per second. Timers, goroutines or allocations per request would make the generator the bottleneck.

## Design

- No timer: the driver asks for the next deadline, a minimum of a few fields. Request deadlines are kept as one lower
  bound, and the window is scanned only when that bound passes.
- The window is a ring that starts at 2 entries of 48 bytes and doubles up to 64. A fixed ring would take 3 KiB per
  session, 184 MB for 60,000. The session itself has about 200 bytes.
- Events are not copied; the frame buffer and the random source are shared by the sessions of one thread.

Submitting a request of 4 events, building and verifying its reply and asking for the deadline takes 151 to 184 ns with
no allocation (`BenchmarkRoundTrip`, shared machine). A socket costs about 100 times that, so it was not tuned further.

## What counts as proof of "not applied"

The first idea was that a committed `gap` or `unknown_session` for the only transmitted copy is proof. It is not: a
gateway resends a pack after a view change, so one transmission can be logged twice, and the second entry can apply
after the first was a gap. Only "never transmitted" and "refused" remain. `TestOutcomesAreTrueUnderRandomFaults` logs
copies twice and compares each claimed outcome with what was applied.

## Abandoning a request in the middle

If 6 is abandoned while 5 is pending, 7 can apply only after the lowest unanswered sequence passes 6. Sending 7 anyway
fills the log with gaps. Assigning sequences at transmission avoids the hole only for requests that were never sent, and
hides the identity from the caller. So the cursor stops at the hole until 5 completes.

## What failed

The first rule for gaps was "rewind once, and ignore gaps beyond the cursor". It passed the package's random test, whose
server answers promptly. The cluster simulator found a livelock: with a slow gateway or a full reply cache, the reply to
an old copy arrived after the resend and started another one, and copies multiplied. Commit 1d44250 counts the copies
that await a reply, and sends one request at a time after `busy`.
