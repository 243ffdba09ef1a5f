package bench

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestOnlyAFloodGetsItsOwnWorkers(t *testing.T) {
	pool := workerPool{workers: slices.Repeat([]*workerHandle{{hello: control.Hello{ThreadCount: 2}}}, 7)}
	for name, expected := range map[string][2]int{
		"tour_flood": {0b10, 6}, "tour_flood_shared": {0b10, 6}, "tour_flood_http": {0b10, 6},
		"tour": {}, "tour_pipelined": {},
	} {
		w, err := workload.Load("../../workloads/"+name+".json", workload.ProfileSingleMachine)
		require.NoError(t, err)
		if groupMask, streamCount := pool.separateFlood(w); [2]int{int(groupMask), streamCount} != expected {
			t.Errorf("%s has the group mask %b on %d streams, expected %v", name, groupMask, streamCount, expected)
		}
	}
}
