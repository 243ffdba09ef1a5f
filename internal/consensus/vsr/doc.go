// Package vsr is the viewstamped replication protocol: normal operation, view change, repair and
// recovery. It has no I/O, clock, goroutine or global randomness. One thread calls a Replica with
// messages, ticks and disk completions, and the Replica acts through its Host.
//
// A new primary opens its view with an empty prepare, and counts an acknowledgement only if the
// acknowledged prepare was created in its own view. So the log_view of a log is the view of its last
// prepare, and logs are ordered by wire.Position. Safety rests on one invariant:
//
//	If a majority acknowledged prepare p in p's own view, every log at or after p's position contains p.
//
// It follows that a replica may always move its log towards a later log, one prepare at a time,
// provided that it discards a suffix only where that later log conflicts with it. The view change,
// the repair of a lagging backup and recovery all use that one mechanism (repair.go), and a crash in
// the middle of it loses nothing that was committed.
package vsr
