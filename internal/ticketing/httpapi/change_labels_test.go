package httpapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// A replica takes a sequence that is 2^31 events old for a future one, and waits for it.
func TestLabelsOfASlowSnapshotWaitForNoOldSequence(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		var sequences []uint32
		stream := &changeStream{handler: &handler{options: Options{
			Backend: cluster, RequestTimeout: time.Second,
			ReadState: func(_ context.Context, query stateread.Query) (stateread.Answer, error) {
				sequences = append(sequences, *query.Sequence)
				return stateread.Answer{}, nil
			},
		}}}
		for _, delay := range []time.Duration{0, time.Second, time.Minute} {
			time.Sleep(delay)
			_, err := stream.readLabels(t.Context(), []client.Change{{State: reservation.SeatSold}}, true)
			require.NoError(t, err)
		}
		if sequences[1] != sequences[0] || sequences[2] <= sequences[0] {
			t.Errorf("sequences = %v, expected a new one only after the minute", sequences)
		}
	})
}
