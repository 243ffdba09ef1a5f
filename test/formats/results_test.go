package formats_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
)

const resultsName = "results.txt"

// describeResults executes the whole log, and returns one line per batch. The line's checksum covers every
// byte of the results.
func (r *replica) describeResults() (lines []string) {
	state, err := replay.NewState(r.Application, r.Limits)
	require.NoError(r.t, err)
	defer state.Close()
	for op := uint64(1); op <= headOp; op++ {
		prepares, err := r.ReadCommitted(r.t.Context(), op, op)
		require.NoError(r.t, err)
		_, replies, err := new(multibatch.ResultDecoder).Decode(state.Executor.Execute(prepares[0], true)[0].Bytes)
		require.NoError(r.t, err)
		for _, pack := range prepares[0].Packs() {
			_, batches, err := new(multibatch.PackDecoder).Decode(pack)
			require.NoError(r.t, err)
			for index := range batches {
				lines = append(lines, fmt.Sprintf("%d/%d %s", op, index, describeReply(batches[index], replies[index])))
			}
		}
	}
	return lines
}

func describeReply(batch multibatch.Batch, reply multibatch.Reply) string {
	line := fmt.Appendf(nil, "%016x %v", reply.Checksum, reply.Status)
	if batch.Kind != multibatch.KindOpenSession {
		events := eventview.ViewEvents(batch.Events)
		for index, result := range eventview.ViewResults(reply.Results) {
			line = fmt.Appendf(line, " %d:%v", events[index].Operation, result.Status)
		}
	}
	return string(line)
}

func TestLogReplaysToTheResultsThatItGave(t *testing.T) {
	for _, source := range []string{
		secondFixtureDirectory, thirdFixtureDirectory, fourthFixtureDirectory, fourthFinalDirectory,
		fifthFixtureDirectory, fifthFinalDirectory, sixthFixtureDirectory, sixthFinalDirectory,
	} {
		t.Run(filepath.Base(source), func(t *testing.T) { testLogReplaysToItsResults(t, source) })
	}
}

func testLogReplaysToItsResults(t *testing.T, source string) {
	directory, cluster, _ := copyFixture(t, source)
	content, err := os.ReadFile(filepath.Join(directory, resultsName))
	require.NoError(t, err)
	expected := strings.Split(strings.TrimSpace(string(content)), "\n")
	actual := openReplica(t, cluster, storage.Options{}).describeResults()
	if len(actual) != len(expected) {
		t.Fatalf("the log has %d batches, expected %d", len(actual), len(expected))
	}
	for index := range expected {
		if actual[index] != expected[index] {
			t.Fatalf("a batch replays as\n%s, expected\n%s", actual[index], expected[index])
		}
	}
}
