package operations_test

import (
	"strings"
	"testing"
)

func TestRepeatedAppendCommandWithAKeyAppendsOnce(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	first := d.runAppend(0, "", "a", "b", "--idempotency-key", "order-17")
	requireText(t, d.runAppend(0, "a\nb\n", "--idempotency-key", "order-17"), first)
	requireText(t, d.runAppend(2, "", "c", "--idempotency-key", "order-17"), "422")
	requireText(t, d.runAppend(1, strings.Repeat("x\n", 65), "--idempotency-key", "large"), "at most 64")
	requireText(t, d.runAppend(0, "", "c", "--idempotency-key", "order-18", "--json"), `"sequence":2}`)
}
