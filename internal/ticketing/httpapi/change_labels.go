package httpapi

import (
	"context"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// maxSequenceAge bounds the use of snapshotSequence, since sequences can be ordered only within 2^31 events.
const maxSequenceAge = 10 * time.Second

// readLabels returns stateread.LabelsPerSeat labels for each change of a seat, from a state that includes it.
func (s *changeStream) readLabels(ctx context.Context, changes []client.Change, isSnapshot bool) ([]string, error) {
	query := stateread.Query{Kind: stateread.KindLabels}
	for index := range changes {
		if event := &changes[index].Event; changes[index].State != 0 {
			query.Seats = append(query.Seats, stateread.SeatAddress{event.Show, event.Section, event.Seat})
			query.MinOp = changes[index].Offset.Op
		}
	}
	if len(query.Seats) == 0 {
		return nil, nil
	}
	options := &s.handler.options
	ctx, cancel := context.WithTimeout(ctx, options.RequestTimeout)
	defer cancel()
	// The offsets of a snapshot have no op, but a new lookup follows it in the log.
	if isSnapshot && time.Since(s.sequenceTime) > maxSequenceAge {
		results, err := NewQuerySubmitter(options.Backend).Submit(ctx, reservation.NewLookupShow(0))
		if err != nil {
			return nil, err
		}
		s.snapshotSequence, s.sequenceTime = &results[0].Sequence, time.Now()
	}
	if isSnapshot {
		query.Sequence = s.snapshotSequence
	}
	answer, err := options.ReadState(ctx, query)
	return answer.Labels, err
}
