package changestream

import (
	"io"
	"testing"
)

func TestStreamIsPendingUntilItsFirstWrite(t *testing.T) {
	var registry StripeRegistry
	states := [3]bool{registry.IsPending("id")}
	err := registry.ServeStream("id", io.Discard, func(output io.Writer) error {
		states[1] = registry.IsPending("id")
		_, err := output.Write(nil)
		states[2] = registry.IsPending("id")
		return err
	})
	if expected := [3]bool{false, true, false}; err != nil || states != expected {
		t.Fatalf("IsPending returned %v with error %v, expected %v", states, err, expected)
	}
}
