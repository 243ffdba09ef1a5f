package jsonapi

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// StateReader is stateread.Source.ReadLookups.
type StateReader func(ctx context.Context, sequence uint32, events []reservation.Event) ([]reservation.Result, error)

func refuseStateRead(context.Context, uint32, []reservation.Event) ([]reservation.Result, error) {
	return nil, errors.ErrUnsupported
}

// readConsistently calls read until one state answers all its lookups. events are the expected lookups, and each call
// corrects them. If they exceed one request and readState is unsupported, read gets the states of separate requests.
func (s *Service) readConsistently(
	ctx context.Context, readState StateReader, events []reservation.Event, read func(client.Operations) error,
) error {
	for {
		results, err := s.readOneState(ctx, readState, events)
		if errors.Is(err, errors.ErrUnsupported) {
			return read(s.reads)
		}
		if err != nil {
			return err
		}
		recorder := &lookupRecorder{
			cluster: s.submitter, snapshot: map[reservation.Event]reservation.Result{},
			lookups: map[reservation.Event]bool{},
		}
		for index, event := range events {
			recorder.snapshot[event] = results[index]
		}
		err = read(client.NewOperations(recorder))
		if !recorder.hasMissed || err != nil && client.GetRejectionStatus(err) == 0 {
			return err
		}
		events = slices.Collect(maps.Keys(recorder.lookups))
	}
}

// readOneState uses one request if events fit its size and its work budget. Otherwise it reads a state that includes a
// new lookup, and so every write that was acknowledged before.
func (s *Service) readOneState(
	ctx context.Context, readState StateReader, events []reservation.Event,
) ([]reservation.Result, error) {
	loggedEvents := events
	if len(events) > client.MaxEventCount {
		loggedEvents = events[:1]
	}
	results, err := s.reads.Read(ctx, loggedEvents)
	isOfAnotherRequest := func(result reservation.Result) bool { return result.Sequence != results[0].Sequence }
	if err != nil || len(results) == len(events) && !slices.ContainsFunc(results, isOfAnotherRequest) {
		return results, err
	}
	return readState(ctx, results[0].Sequence, events)
}

// lookupRecorder answers a request from snapshot if that has all its lookups, and otherwise from the cluster.
type lookupRecorder struct {
	cluster  client.Submitter
	snapshot map[reservation.Event]reservation.Result

	mutex     sync.Mutex
	lookups   map[reservation.Event]bool
	hasMissed bool
}

// Submit implements client.Submitter.
func (r *lookupRecorder) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	if results, isComplete := r.recordLookups(events); isComplete {
		return results, nil
	}
	return r.cluster.Submit(ctx, events...)
}

func (r *lookupRecorder) recordLookups(events []reservation.Event) (results []reservation.Result, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		r.lookups[event] = true
		if result, exists := r.snapshot[event]; exists {
			results = append(results, result)
		}
	}
	r.hasMissed = r.hasMissed || len(results) < len(events)
	return results, len(results) == len(events)
}
