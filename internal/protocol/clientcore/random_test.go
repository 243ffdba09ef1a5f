package clientcore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// randomRun plays a gateway and a cluster that lose, delay and repeat requests.
type randomRun struct {
	*harness
	random    *rand.Rand
	hasFaults bool
	// accepted holds the requests that wait for their commit, also those of earlier connections.
	accepted     []wire.ClientRequest
	answers      [][]byte
	nextSequence uint64
	isApplied    map[uint64]bool
}

func (r *randomRun) drawFault(odds int) bool { return r.hasFaults && r.random.IntN(odds) == 0 }

func (r *randomRun) receiveFrame() {
	frame := r.sent[0]
	r.sent = r.sent[1:]
	if frame.GetType() == wire.ClientFramePing {
		r.answers = append(r.answers, wire.AppendClientPong(nil, wire.ClientPong{}))
	}
	if frame.GetType() != wire.ClientFrameRequest {
		return
	}
	switch request, err := wire.ParseClientRequest(frame); {
	case err != nil:
		r.t.Fatal(err)
	case r.drawFault(40):
	case r.drawFault(10):
		r.answers = append(r.answers, wire.AppendClientReply(nil, newReply(request.Sequence, multibatch.StatusBusy)))
	default:
		r.accepted = append(r.accepted, request)
	}
}

func (r *randomRun) commitRequest() {
	request := r.accepted[0]
	r.accepted = r.accepted[1:]
	if r.drawFault(10) {
		r.accepted = append(r.accepted, request)
	}
	r.nextSequence = max(r.nextSequence, request.LowestUnanswered)
	status := multibatch.StatusStale
	switch {
	case request.Sequence > r.nextSequence:
		status = multibatch.StatusGap
	case request.Sequence == r.nextSequence:
		status, r.isApplied[request.Sequence] = multibatch.StatusApplied, true
		r.nextSequence++
	case r.isApplied[request.Sequence]:
		status = multibatch.StatusDuplicate
	}
	r.answers = append(r.answers, wire.AppendClientReply(nil, newReply(request.Sequence, status)))
}

func (r *randomRun) runStep() {
	session := r.session
	switch choice := r.random.IntN(8); {
	case session.GetState() == StateConnecting:
		r.sent, r.answers = nil, nil
		r.completeHandshake(0)
	case choice == 0 && r.hasFaults && session.CanSubmit():
		r.submit(1, time.Duration(r.random.IntN(2))*(r.now+time.Duration(1+r.random.IntN(20))*time.Millisecond))
	case choice <= 2 && len(r.sent) > 0:
		r.receiveFrame()
	case choice <= 4 && len(r.accepted) > 0:
		r.commitRequest()
	case choice <= 6 && len(r.answers) > 0:
		r.receive(r.answers[0])
		r.answers = r.answers[1:]
	case r.drawFault(200) && r.getConnection() != nil:
		r.getConnection().OnDisconnected(r.now, errors.New("reset"))
	case r.drawFault(50) && session.GetPendingCount() > 0:
		session.SendDuplicate(session.window.lowest, newEvents(session.window.lowest))
	default:
		r.now += 500 * time.Microsecond
		if r.now >= session.GetNextDeadline() {
			session.Tick(r.now)
		}
	}
}

func TestOutcomesAreTrueUnderRandomFaults(t *testing.T) {
	outcomeCounts := map[Outcome]int{}
	for seed := range uint64(300) {
		r := &randomRun{
			harness: newHarness(t, Config{RetryTimeout: 50 * time.Millisecond}, seed),
			random:  rand.New(rand.NewPCG(seed, 1)), isApplied: map[uint64]bool{},
		}
		for step := 0; step < 2000 || r.session.GetPendingCount()+len(r.sent)+len(r.accepted) > 0; step++ {
			r.hasFaults = step < 2000
			if step > 100_000 {
				t.Fatalf("seed %d: %d requests never complete", seed, r.session.GetPendingCount())
			}
			r.runStep()
		}
		isCompleted := map[uint64]bool{}
		for _, completion := range r.completions {
			outcome, sequence := completion.Outcome, completion.Sequence
			if isCompleted[sequence] ||
				outcome != OutcomeUnknown && r.isApplied[sequence] != (outcome == OutcomeApplied) ||
				completion.Err != nil && !errors.Is(completion.Err, ErrDeadline) {
				t.Fatalf("seed %d: sequence %d has outcome %d and error %v; applied is %v", seed, sequence, outcome,
					completion.Err, r.isApplied[sequence])
			}
			isCompleted[sequence] = true
			outcomeCounts[outcome]++
		}
	}
	if len(outcomeCounts) != 3 {
		t.Errorf("outcome counts are %v, expected every outcome to occur", outcomeCounts)
	}
}
