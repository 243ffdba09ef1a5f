package jsonapi

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// tornLabelShow gives every seat one label, and rejects the lookup of part rejectedPart with status.
type tornLabelShow struct {
	label        reservation.Label
	rejectedPart int
	status       reservation.Status
}

func (s *tornLabelShow) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results := make([]reservation.Result, len(events))
	for index, event := range events {
		results[index].Status = reservation.StatusOK
		switch {
		case event.Operation != reservation.OperationLookupSeatLabel:
		case int(event.Value) == s.rejectedPart:
			results[index].Status = s.status
		default:
			copy(results[index].GetPayload()[:], s.label[int(event.Value)*reservation.PayloadSize:])
		}
	}
	return results, nil
}

func TestPartlyReadLabelIsNeitherReturnedNorCached(t *testing.T) {
	label, err := reservation.NewSeatLabel("Upper mezzanine, right side R-06", "68")
	require.NoError(t, err)
	seat := []location{{show: 1, seat: 661, isSeat: true}}
	for _, status := range []reservation.Status{
		reservation.StatusLabelNotFound, reservation.StatusSeatNotFound, reservation.StatusWorkLimitExceeded,
	} {
		for part := range reservation.LabelPartCount {
			show := &tornLabelShow{label, part, status}
			service := NewService(show)
			labels, err := service.labels.getLabels(t.Context(), seat)
			if labels[0] != (reservation.Label{}) || (err != nil) != (status == reservation.StatusWorkLimitExceeded) {
				t.Errorf("part %d with %v gave label %q and error %v", part, status, labels[0], err)
			}
			show.rejectedPart = -1
			labels, err = service.BeginRequest().labels.getLabels(t.Context(), seat)
			if labels[0] != label || err != nil {
				t.Errorf("after part %d with %v: label %q, error %v, expected %q", part, status, labels[0], err, label)
			}
		}
	}
}
