package changestream

import "context"

type snapshotOpKey struct{}

// WithSnapshotOp selects the op of the snapshot of a subscription that is opened with the returned context. With 0, the
// replica selects it.
func WithSnapshotOp(ctx context.Context, op uint64) context.Context {
	return context.WithValue(ctx, snapshotOpKey{}, op)
}

// GetSnapshotOp returns the argument of WithSnapshotOp, or 0.
func GetSnapshotOp(ctx context.Context) uint64 {
	op, _ := ctx.Value(snapshotOpKey{}).(uint64)
	return op
}
