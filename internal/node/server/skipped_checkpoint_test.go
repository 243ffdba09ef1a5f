package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// writeCheckpoint returns the op of a new checkpoint of replica 0.
func (f *linkFixture) writeCheckpoint(ctx context.Context) (op uint64) {
	previousOp := f.nodes[0].GetStatus().CheckpointOp
	require.NoError(f.t, admin.RetryUntilSuccess(ctx, func() error {
		if op = f.nodes[0].GetStatus().CheckpointOp; op > previousOp {
			return nil
		}
		for _, node := range f.nodes {
			_ = node.RequestCheckpoint() // The backups refuse it.
		}
		return fmt.Errorf("the checkpoint is at op %d, expected a later one", op)
	}))
	return op
}

func TestDivergenceIsDescribedIfThePeerSkippedTheLatestCheckpoint(t *testing.T) {
	f := newLinkFixture(t)
	for index := range f.nodes {
		f.restartReplica(index, wire.GetSupportedLinkVersions())
	}
	ctx, cancel := context.WithTimeout(t.Context(), gatewayTestTimeout)
	defer cancel()
	require.NoError(t, admin.RetryUntilSuccess(ctx, f.nodes[0].Bootstrap))
	sharedOp := f.writeCheckpoint(ctx)
	f.writeCheckpoint(ctx)

	// The mock has index 3, because replica 0 has seen equal hashes on the three real replicas.
	serveSharedCheckpoint := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != fmt.Sprint(arrayHashesPath, sharedOp) {
			http.NotFound(writer, request)
			return
		}
		httpjson.WriteResponse(writer, arrayHashes{Op: sharedOp, Hashes: map[string]uint64{"array 7": 1}}, nil)
	}
	reader := newMockedReplicaReader(t, http.NotFound, http.NotFound, http.NotFound, serveSharedCheckpoint)
	p := reader.process
	p.replica, p.replicaReader = f.nodes[0], reader
	text := p.describeCurrentDivergence(ctx)
	if !strings.Contains(text, fmt.Sprintf("and op %d,", sharedOp)) || !strings.Contains(text, "array 7") {
		t.Fatalf("the description is %q, expected op %d and array 7", text, sharedOp)
	}
}
