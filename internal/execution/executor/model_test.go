package executor_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

type modelReply struct {
	events, results []byte
	expiresAt       int64 // Keyed requests only.
}

// modelSegment is the unit in which the reply cache's budget is charged.
type modelSegment struct {
	lastSequence uint64
	usedSize     int
	isCharged    bool
}

const modelSegmentSize = 2112

type modelSession struct {
	segments                     []modelSegment
	secretHash                   multibatch.SecretHash
	nextSequence, lowestSequence uint64
	expiresAt                    int64
	replies                      map[uint64]modelReply
}

// sessionModel is the rules of docs/reference/sessions.md written with maps, over a counterMachine.
type sessionModel struct {
	limits   session.Limits
	now      int64
	counter  uint64
	sessions map[uint64]*modelSession
	usedIDs  map[uint64]bool
	keys     map[[2]uint64]modelReply
}

func (m *sessionModel) setTime(now int64) {
	m.now = now
	maps.DeleteFunc(m.sessions, func(_ uint64, s *modelSession) bool { return s.expiresAt <= now })
	maps.DeleteFunc(m.keys, func(_ [2]uint64, reply modelReply) bool { return reply.expiresAt <= now })
}

func (m *sessionModel) executeEvents(batch multibatch.Batch) modelReply {
	results := make([]byte, batch.GetEventCount()*multibatch.ResultSize)
	executeCounter(&m.counter, m.now, batch.Events, results, batch.Privileged)
	return modelReply{events: batch.Events, results: results}
}

func (r modelReply) answerRetry(batch multibatch.Batch) (multibatch.Status, []byte) {
	if !bytes.Equal(r.events, batch.Events) {
		return multibatch.StatusConflict, nil
	}
	return multibatch.StatusDuplicate, r.results
}

func newOpenResult(id uint64) []byte {
	result := make([]byte, multibatch.ResultSize)
	multibatch.PutOpenSessionResult(result, id)
	return result
}

// applyBatch returns the expected reply. The choice of a new session's ID is taken from actual.
func (m *sessionModel) applyBatch(batch multibatch.Batch, actual multibatch.Reply) (multibatch.Status, []byte) {
	switch {
	case batch.Kind == multibatch.KindQuery:
		return multibatch.StatusApplied, m.executeEvents(batch).results
	case batch.Kind == multibatch.KindKeyedRequest:
		return m.applyKeyed(batch)
	case batch.Kind == multibatch.KindOpenSession && batch.Session == 0:
		return m.registerSession(batch.GetSecretHash(), actual)
	}
	s := m.sessions[batch.Session]
	if s == nil || batch.Kind == multibatch.KindOpenSession && s.secretHash != batch.GetSecretHash() {
		return multibatch.StatusUnknownSession, nil
	}
	s.expiresAt = m.now + int64(m.limits.IdleTimeout)
	switch batch.Kind {
	case multibatch.KindOpenSession:
		return multibatch.StatusApplied, newOpenResult(batch.Session)
	case multibatch.KindCloseSession:
		delete(m.sessions, batch.Session)
		return multibatch.StatusApplied, nil
	default:
		return m.applyRequest(s, batch)
	}
}

func (m *sessionModel) registerSession(
	secretHash multibatch.SecretHash, actual multibatch.Reply,
) (multibatch.Status, []byte) {
	expiresAt := m.now + int64(m.limits.IdleTimeout)
	for id, s := range m.sessions {
		if s.secretHash == secretHash {
			s.expiresAt = expiresAt
			return multibatch.StatusDuplicate, newOpenResult(id)
		}
	}
	if len(m.sessions) == m.limits.MaxSessionCount {
		return multibatch.StatusTableFull, nil
	}
	id, err := multibatch.ParseOpenSessionResult(actual.Results)
	if err != nil || m.usedIDs[id] {
		return multibatch.StatusApplied, []byte("a new session ID")
	}
	m.usedIDs[id] = true
	m.sessions[id] = &modelSession{secretHash: secretHash, nextSequence: 1, lowestSequence: 1, expiresAt: expiresAt,
		replies: map[uint64]modelReply{}}
	return multibatch.StatusApplied, newOpenResult(id)
}

func (m *sessionModel) getChargedBytes() (chargedBytes int64) {
	for _, s := range m.sessions {
		for _, segment := range s.segments {
			if segment.isCharged {
				chargedBytes += modelSegmentSize
			}
		}
	}
	return chargedBytes
}

func (m *sessionModel) applyRequest(s *modelSession, batch multibatch.Batch) (multibatch.Status, []byte) {
	s.lowestSequence = max(s.lowestSequence, batch.LowestUnanswered)
	s.nextSequence = max(s.nextSequence, s.lowestSequence)
	maps.DeleteFunc(s.replies, func(sequence uint64, _ modelReply) bool { return sequence < s.lowestSequence })
	s.segments = slices.DeleteFunc(s.segments, func(segment modelSegment) bool {
		return segment.lastSequence < s.lowestSequence
	})
	switch {
	case batch.Sequence < s.lowestSequence:
		return multibatch.StatusStale, nil
	case batch.Sequence > s.nextSequence:
		return multibatch.StatusGap, nil
	case batch.Sequence < s.nextSequence:
		return s.replies[batch.Sequence].answerRetry(batch)
	}
	if len(s.replies) > 0 || batch.GetEventCount() > 9 {
		entrySize := 16 + batch.GetEventCount()*multibatch.ResultSize
		if len(s.segments) == 0 || s.segments[len(s.segments)-1].usedSize+entrySize > modelSegmentSize {
			if len(s.replies) > 0 && m.getChargedBytes()+modelSegmentSize > m.limits.ReplyCacheBytes {
				return multibatch.StatusBusy, nil
			}
			s.segments = append(s.segments, modelSegment{isCharged: len(s.replies) > 0})
		}
		segment := &s.segments[len(s.segments)-1]
		segment.lastSequence, segment.usedSize = batch.Sequence, segment.usedSize+entrySize
	}
	reply := m.executeEvents(batch)
	s.replies[batch.Sequence] = reply
	s.nextSequence++
	return multibatch.StatusApplied, reply.results
}

func (m *sessionModel) applyKeyed(batch multibatch.Batch) (multibatch.Status, []byte) {
	key := [2]uint64{batch.Session, batch.Sequence}
	if reply, exists := m.keys[key]; exists {
		return reply.answerRetry(batch)
	}
	usedBytes := 32 + batch.GetEventCount()*32
	for _, reply := range m.keys {
		usedBytes += 32 + len(reply.results)
	}
	if int64(usedBytes) > m.limits.KeyTableBytes {
		return multibatch.StatusTableFull, nil
	}
	reply := m.executeEvents(batch)
	reply.expiresAt = int64(time.Duration(m.now+int64(m.limits.KeyWindow)).Truncate(time.Second) + time.Second)
	m.keys[key] = reply
	return multibatch.StatusApplied, reply.results
}

// drawBatch returns a batch near the boundaries of the model's state. ids holds each client's latest session.
func (m *sessionModel) drawBatch(random *rand.Rand, ids []uint64) multibatch.Batch {
	drawEvents := func(tag uint64) []byte {
		if random.IntN(20) == 0 {
			tag++
		}
		return newEvents(tag, 1+int(tag*tag%64)>>(tag%4))
	}
	clientIndex := random.IntN(len(ids))
	id := ids[clientIndex]
	switch choice := random.IntN(100); {
	case choice < 8:
		return newOpenBatch(0, clientIndex)
	case choice < 11:
		return newOpenBatch(id, random.IntN(len(ids)))
	case choice < 12:
		return multibatch.Batch{Session: id, Kind: multibatch.KindCloseSession}
	case choice < 14:
		return multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true, Events: drawEvents(1)}
	case choice < 35:
		key := random.Uint64N(40)
		return multibatch.NewKeyedBatch("scope", fmt.Sprint(key), drawEvents(key))
	}
	sequence := 1 + random.Uint64N(3)
	if s := m.sessions[id]; s != nil {
		sequence = uint64(max(1, int(s.nextSequence)+random.IntN(3)-random.IntN(4)))
	}
	distance := random.Uint64N(min(sequence, 1+random.Uint64N(multibatch.MaxInFlight)))
	return newRequest(id, sequence, sequence-distance, drawEvents(sequence))
}

func TestRandomBatchesMatchTheModelAcrossRestores(t *testing.T) {
	var statusCounts [multibatch.StatusLimit]int
	for seed := range uint64(100) {
		random := newRandom(seed)
		limits := session.Limits{
			MaxSessionCount: 1 + random.IntN(8), IdleTimeout: 16 * time.Second, ReplyCacheBytes: random.Int64N(20_000),
			KeyWindow: 20 * time.Second, KeyTableBytes: random.Int64N(20_000),
		}
		f, chunks, ids := newFixture(t, limits, newCounterMachine), checkpoint{}, make([]uint64, 8)
		model := sessionModel{limits: limits, sessions: map[uint64]*modelSession{}, usedIDs: map[uint64]bool{},
			keys: map[[2]uint64]modelReply{}}
		for range 200 {
			// Each step exceeds the interval between sweeps, so expired sessions hold no slot.
			f.advanceTime(time.Second + time.Duration(random.ExpFloat64()*float64(time.Second)))
			model.setTime(f.now)
			batches := make([]multibatch.Batch, random.IntN(12))
			for index := range batches {
				batches[index] = model.drawBatch(random, ids)
			}
			f.maxBatchCount = 1 + random.IntN(5)
			for index, reply := range f.executeBatches(batches...) {
				status, results := model.applyBatch(batches[index], reply)
				if reply.Status != status || !bytes.Equal(reply.Results, results) {
					t.Fatalf("seed %d, op %d, batch %d: reply %v %x, expected %v %x", seed, f.op, index, reply.Status,
						reply.Results, status, results)
				}
				statusCounts[status]++
				if batches[index].Kind == multibatch.KindOpenSession && status.HasResults() {
					ids[random.IntN(len(ids))], _ = multibatch.ParseOpenSessionResult(results)
				}
			}
			statistics := f.GetStatistics()
			if statistics.SessionCount != len(model.sessions) || statistics.ReplyCacheBytes != model.getChargedBytes() {
				t.Fatalf("seed %d, op %d: statistics %+v, expected %d sessions and %d cached bytes", seed, f.op,
					statistics, len(model.sessions), model.getChargedBytes())
			}
			if random.IntN(30) == 0 {
				chunks.addSnapshot(f.store.BeginSnapshot())
				f.restoreCheckpoint(chunks)
			}
		}
	}
	for status := multibatch.StatusApplied; status < multibatch.StatusMalformed; status++ {
		if statusCounts[status] < 100 {
			t.Errorf("status %v occurred only %d times", status, statusCounts[status])
		}
	}
}
