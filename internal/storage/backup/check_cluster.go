package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// CheckCluster fails if the archive shows that h had another application or other limits than cluster. The files of
// release 2c04144 record neither, so the evidence is then the rules of h, the histories that were restored from it,
// and its results from firstOp on, which is as in ReadChanges.
func (h *ArchivedHistory) CheckCluster(
	ctx context.Context, cluster *config.Cluster, application *packlog.Application, firstOp uint64,
) error {
	for _, origin := range h.readOrigins() {
		if origin.ReplicaCount > 0 {
			return h.CheckConfiguration(cluster.ComputeConfigurationHash())
		}
	}
	rules := wire.GetApplicationRulesVersions(cluster.Application, application.RulesVersion)
	if first, exists := h.readHeader(h.Files[0].FirstOp); exists && first.RulesVersion.GetLogPart() < rules.Min {
		return h.newConfigurationError()
	}
	for _, other := range h.listedHistories {
		_, isRestored := other.FindRestoredOp(h)
		if isRestored && other.CheckConfiguration(cluster.ComputeConfigurationHash()) != nil {
			return h.newConfigurationError()
		}
	}
	return h.checkResults(ctx, firstOp, func() (*replay.State, error) {
		return replay.NewState(application, cluster.Limits)
	})
}

// checkResults compares a replay with the results digest of the newest checkpoint. It leaves missing and corrupt files
// to ReadChanges.
func (h *ArchivedHistory) checkResults(
	ctx context.Context, firstOp uint64, newState func() (*replay.State, error),
) error {
	if len(h.checkpoints) == 0 {
		return nil
	}
	newest, err := h.loadFirstIntactBase(h.checkpoints[len(h.checkpoints)-1:], newState)
	if errors.Is(err, storage.ErrCorrupt) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w, or is unreadable: %w", h.newConfigurationError(), err)
	}
	checkpointOp, expectedDigest := newest.Head.Op, newest.Executor.GetResultsDigest()
	newest.Close()
	if state, err := h.loadBaseOrOrigin(ctx, firstOp, newState); err == nil {
		defer state.Close()
		err := StopPoint{LastOp: checkpointOp}.applyArchivedLog(ctx, state, h)
		if err == nil && state.Executor.GetResultsDigest() != expectedDigest {
			return h.newConfigurationError()
		}
	}
	return ctx.Err()
}

func (h *ArchivedHistory) newConfigurationError() error {
	return fmt.Errorf("%w: the archive of history %s is of another application, or has other [limits], "+
		"than the cluster file", storage.ErrIncompatible, h.ID)
}
