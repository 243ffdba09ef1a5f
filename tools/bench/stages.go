package bench

import (
	"context"
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/tools/bench/report"
)

// readStageStatistics returns those of the gateways that answer, embedded ones included.
func (target *targetCluster) readStageStatistics(ctx context.Context) map[time.Time]metrics.StageStatistics {
	byProcessStart := map[time.Time]metrics.StageStatistics{}
	for _, id := range target.nodeIDs {
		if status, err := target.admin.GetStatus(ctx, id); err == nil {
			byProcessStart[status.StartTime.UTC()] = status.Gateway.Stages
		}
	}
	return byProcessStart
}

// measureStages returns the function that reports the stages of the requests since this call. It omits
// those of a gateway process that has ended meanwhile.
func (target *targetCluster) measureStages(ctx context.Context) (getStages func() []report.Stage) {
	earlier := target.readStageStatistics(ctx)
	return func() []report.Stage {
		var total metrics.StageStatistics
		for processStart, statistics := range target.readStageStatistics(ctx) {
			statistics.Subtract(new(earlier[processStart]))
			total.Add(&statistics)
		}
		return report.SummarizeStages(&total)
	}
}
