package packlognode_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/palomar-seats/packlog/packlognode"
)

// blockedOutput blocks each write until the channel is closed.
type blockedOutput <-chan struct{}

func (o blockedOutput) Write(line []byte) (int, error) {
	<-o
	return len(line), nil
}

func TestReplicasDoNotWaitForTheirLogger(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	for index := range f.replicas {
		options := f.getOptions(index)
		options.Logger = slog.New(slog.NewTextHandler(blockedOutput(t.Context().Done()), nil))
		f.replicas[index] = f.startNode(func(ctx context.Context) error {
			return packlognode.RunReplica(ctx, f.application, options)
		})
	}
	requireEqual(t, "the sum", f.submitAmount(f.bootstrapAndConnect(), 1)[sumOffset], 1)
}
