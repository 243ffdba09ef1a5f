package bench

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func (options *Options) isEventLog() bool { return options.Application == eventlog.ApplicationName }

func (options *Options) validateApplication() error {
	switch {
	case !options.isEventLog() && wire.ApplicationName(options.Application).Normalize() != "":
		return fmt.Errorf("application is %q, expected %s or %s", options.Application, wire.DefaultApplication,
			eventlog.ApplicationName)
	case options.isEventLog() && options.IsNullServer:
		return errors.New("a null server runs no application")
	case options.isEventLog() && options.hasRunningCluster() && !options.IsExclusive:
		return errors.New("the benchmark's events stay in a running event log, and every reader gets them; pass " +
			"--exclusive if the cluster has no other client")
	}
	return nil
}

// adaptWorkloadToEventLog removes what needs seats from w.
func adaptWorkloadToEventLog(w *workload.Workload) {
	w.Consumers.SnapshotAtS, w.Inventory.CustomerLimit = 0, 0
	w.PassCriteria = slices.DeleteFunc(slices.Clone(w.PassCriteria), func(criterion workload.Criterion) bool {
		return criterion.Metric == workload.MetricHoldSuccessFraction || criterion.Operation != ""
	})
}
