package server

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// sealTimeout bounds the wait for the witnesses and for one write of the metadata.
const sealTimeout = 5 * time.Second

// announceStop does nothing in a standalone gateway, or while the data directory is closed.
func (p *process) announceStop() {
	if p.id.Kind == config.KindReplica {
		_ = p.replica.callCore((*replica.Replica).BeginStop)
	}
}

// sealDataDirectory is the last step of a graceful stop.
func (p *process) sealDataDirectory() {
	if p.id.Kind != config.KindReplica || p.Cluster.Replica.KeepWatermarkAtStop {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), sealTimeout)
	defer cancel()
	if err := p.replica.finishStop(ctx); err != nil {
		p.Logger.Warn("stopping without a seal; a start without the watermark will need a recovery", "error", err)
	}
}

func (n *ReplicaNode) finishStop(ctx context.Context) error {
	if err := n.callCore((*replica.Replica).FinishStop); err != nil {
		return err
	}
	for {
		isComplete := false
		err := n.callCore(func(core *replica.Replica) { isComplete = core.IsStopComplete() })
		if err != nil || isComplete {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the peers and the disk: %w", context.Cause(ctx))
		case <-time.After(primaryTransferPollInterval):
		}
	}
}
