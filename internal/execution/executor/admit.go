package executor

import "github.com/palomar-seats/packlog/internal/protocol/multibatch"

// sessionSummary describes the session table after a prepare.
type sessionSummary struct {
	sessionCount                        int
	replyCacheBytes, deadline           int64
	maxSessionCount, maxReplyCacheBytes int64
}

func (e *Executor) summarizeSessions() sessionSummary {
	summary := sessionSummary{
		sessionCount: e.sessions.GetSessionCount(), replyCacheBytes: e.sessions.GetReplyCacheBytes(),
		deadline: e.sessions.GetNextDeadline(),
	}
	summary.maxSessionCount, summary.maxReplyCacheBytes = e.sessions.GetLimits()
	return summary
}

// AdmitBatches is the second stage: it applies the session rules to a decoded prepare, which decides the
// requests that Apply executes and where it caches their replies. It writes no array that Apply uses.
func (e *Executor) AdmitBatches(task *Task) {
	batches, openings := task.batches, task.openings
	for index := range min(len(batches), sessionPrefetchDistance) {
		e.sessions.PrefetchSession(batches[index].Session)
	}
	e.sessions.BeginPrepare(task.header.Timestamp, task.rulesVersion)
	task.releasedSegments = e.sessions.GetReleasedSegments()
	if task.header.HasSystemOp() && task.systemOp.EndsSessions() {
		e.sessions.RemoveAllSessions()
	}
	e.admitLimitRaise(&task.systemRaise)
	for index := range batches {
		if ahead := index + sessionPrefetchDistance; ahead < len(batches) {
			e.sessions.PrefetchSession(batches[ahead].Session)
		}
		if ahead := index + segmentPrefetchDistance; ahead < len(batches) {
			e.sessions.PrefetchSegments(batches[ahead].Session)
		}
		switch batch := &batches[index]; batch.kind {
		case multibatch.KindRequest:
			batch.status, batch.location = e.sessions.Admit(&batch.Request, batch.getResultsSize(), batch.isExpired)
			if task.isLimitRaise(index) {
				e.admitLimitRaise(task.raises[index])
			}
		case multibatch.KindOpenSession:
			if opening := &openings[0]; opening.isProvisional {
				opening.session, batch.status = e.sessions.RegisterProvisionally(opening.secretHash, batch.Sender)
			} else {
				opening.session, batch.status = e.sessions.Open(batch.Session, opening.secretHash, batch.Sender)
			}
			openings = openings[1:]
		case multibatch.KindCloseSession:
			batch.status = e.sessions.Close(batch.Session)
		case multibatch.KindKeyedRequest, multibatch.KindQuery, multibatch.KindNameActor:
			batch.status = multibatch.StatusApplied // Unless Apply finds the key.
		}
	}
	task.sessions = e.summarizeSessions()
	task.predictEventOffsets()
}

// predictEventOffsets assumes that every idempotency key is new, and that no request is fenced.
func (t *Task) predictEventOffsets() {
	offset := uint32(0)
	for index := range t.batches {
		t.offsets[index].event = offset
		if batch := &t.batches[index]; batch.isAlwaysExecuted() || batch.kind == multibatch.KindKeyedRequest {
			offset += uint32(batch.eventCount)
		}
	}
	t.offsets[len(t.batches)].event = offset
}
