package httpapi

import (
	"testing"
	"testing/synctest"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func TestWriteHasNoRemainingTimeAtItsTimeoutResponse(t *testing.T) {
	const body = `{"show":1,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`
	for _, key := range []string{"", "key"} {
		synctest.Test(t, func(t *testing.T) {
			var delayed multibatch.Batch
			stalled := backendFunc(func(batch multibatch.Batch, _ func(multibatch.Reply, error)) { delayed = batch })
			newCaller(t, stalled).expect(504, holdPath, key, body)
			if delayed.GetRemainingTime == nil || delayed.GetRemainingTime() > 0 {
				t.Errorf("the write with key %q has a deadline after its 504, expected one before it", key)
			}
		})
	}
}
