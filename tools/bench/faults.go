package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// primaryTimeout bounds the wait of assign_labels for a primary.
const primaryTimeout = 30 * time.Second

// faultInjector executes the fault schedule on the local cluster.
type faultInjector struct {
	run     *workloadRun
	results []report.Fault
	// labelings lists the successful assign_labels actions. Before the first, rN is replica N.
	labelings []labeling
}

type labeling struct {
	offset time.Duration
	// replicaIndexes has the replica of each label.
	replicaIndexes []int
}

func newFaultInjector(run *workloadRun) *faultInjector { return &faultInjector{run: run} }

// sleepUntil reports false if ctx ends or cancel is closed before deadline.
func sleepUntil(ctx context.Context, deadline time.Duration, cancel <-chan struct{}) bool {
	timer := time.NewTimer(deadline - eventloop.ReadClock())
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-cancel:
	case <-ctx.Done():
	}
	return false
}

// injectFaults executes the faults in list order. One that is scheduled after the last phase runs
// only if the workers are still draining then.
func (injector *faultInjector) injectFaults(ctx context.Context, drained <-chan struct{}) {
	run := injector.run
	faults := run.workload.Faults
	for index, fault := range faults {
		offset := workload.ConvertSeconds(fault.AtS)
		var cancel <-chan struct{}
		if offset > run.workload.GetDuration() {
			cancel = drained
		}
		isDue := sleepUntil(ctx, run.origin+offset, cancel)
		if ctx.Err() != nil {
			return
		}
		if isDue && (index == 0 || faults[index-1].AtS != fault.AtS) {
			run.setBoundsAt(offset, measure.BoundEnd)
			run.setBoundsAt(offset, measure.BoundStart)
		}
		result := report.Fault{Fault: fault, StartS: (eventloop.ReadClock() - run.origin).Seconds(),
			Status: report.StatusPass}
		err := errors.New("the run ended before it")
		if isDue {
			result.Nodes, err = injector.injectFault(ctx, fault)
		}
		result.EndS = (eventloop.ReadClock() - run.origin).Seconds()
		if isDue && (index == len(faults)-1 || faults[index+1].AtS != fault.AtS) {
			run.setBoundsAt(offset, measure.BoundNewWriteStart)
		}
		if err != nil {
			result.Status, result.Reason = report.StatusNotTested, err.Error()
		} else {
			run.printProgress("%7.1f s  %s", result.StartS, result.Describe())
		}
		injector.results = append(injector.results, result)
	}
}

// resolveReplicaLabelAt returns the replica index that a valid label has after the faults up to offset.
func (injector *faultInjector) resolveReplicaLabelAt(label string, offset time.Duration) int {
	number, _ := workload.ParseReplicaLabel(label)
	for _, labeling := range slices.Backward(injector.labelings) {
		if labeling.offset <= offset {
			return labeling.replicaIndexes[number]
		}
	}
	return number
}

func (injector *faultInjector) resolveReplicaLabels(labels []string) []int {
	indexes := make([]int, len(labels))
	for position, label := range labels {
		indexes[position] = injector.resolveReplicaLabelAt(label, time.Duration(math.MaxInt64))
	}
	return indexes
}

func (injector *faultInjector) resolveTargets(labels []string) (ids []config.NodeID) {
	for _, label := range labels {
		if index, err := workload.ParseGatewayLabel(label); err == nil {
			ids = append(ids, config.NewGatewayID(index))
		} else if index, err := workload.ParseJoiningGatewayLabel(label); err == nil {
			ids = append(ids, injector.run.cluster.local.WithSpares.RegisteredGateways[index].GetRegisteredID())
		} else {
			ids = append(ids, config.NewReplicaID(injector.resolveReplicaLabelAt(label, time.Duration(math.MaxInt64))))
		}
	}
	return ids
}

func isReplica(id config.NodeID) bool { return id.Kind == config.KindReplica }

func getNodeNames(ids []config.NodeID) (names []string) {
	for _, id := range ids {
		names = append(names, id.String())
	}
	return names
}

// injectFault returns the names of the nodes that the fault affected.
func (injector *faultInjector) injectFault(ctx context.Context, fault workload.Fault) (nodeNames []string, err error) {
	local := injector.run.cluster.local
	if local == nil {
		return nil, errors.New("faults apply only to a cluster that the benchmark starts")
	}
	ids := injector.resolveTargets(fault.Targets)
	switch {
	case injector.run.options.IsNullServer &&
		(len(ids) == 0 || slices.ContainsFunc(ids, isReplica) || fault.Action == workload.ActionJoinGateway):
		return nil, errors.New("a null server has no replicas")
	case fault.Action.ChangesMembers():
		return injector.changeMembers(ctx, fault, ids)
	case fault.Action == workload.ActionJoinGateway:
		return getNodeNames(ids), injector.joinGateways(ctx, ids)
	case fault.Action == workload.ActionAssignLabels:
		return injector.assignLabels(ctx, fault)
	case fault.Action == workload.ActionHeal:
		local.Heal()
		return nil, nil
	case fault.Action == workload.ActionPartition:
		var sides [][]int
		for _, side := range fault.Sides {
			sides = append(sides, injector.resolveReplicaLabels(side))
		}
		return nil, local.Partition(sides, fault.OneWay)
	}
	return getNodeNames(ids), injector.applyToNodes(fault, ids)
}

func (injector *faultInjector) applyToNodes(fault workload.Fault, ids []config.NodeID) error {
	local := injector.run.cluster.local
	forEachReplica := func(apply func(int) error) (err error) {
		for _, id := range ids {
			err = errors.Join(err, apply(id.Index))
		}
		return err
	}
	switch fault.Action {
	case workload.ActionKill, workload.ActionKillGateway:
		return local.Kill(ids...)
	case workload.ActionTerminate, workload.ActionTerminateGateway:
		return local.Terminate(ids...)
	case workload.ActionRestart, workload.ActionRestartGateway:
		return local.Restart(ids...)
	case workload.ActionPause, workload.ActionPauseGateway:
		return local.Pause(ids...)
	case workload.ActionResume, workload.ActionResumeGateway:
		return local.Resume(ids...)
	case workload.ActionStutter:
		return local.Stutter(workload.ConvertMilliseconds(fault.PauseMs), workload.ConvertMilliseconds(fault.PeriodMs),
			ids...)
	case workload.ActionDelay:
		return local.DelayOutput(workload.ConvertMilliseconds(fault.DelayMs), ids...)
	case workload.ActionSlowDisk:
		return local.DelaySyncs(workload.ConvertMilliseconds(fault.DelayMs), ids...)
	case workload.ActionClear:
		return local.ClearSlowdowns(ids...)
	case workload.ActionPowerLoss:
		return local.PowerLoss(injector.resolveReplicaLabels(fault.Targets)...)
	case workload.ActionCopyDisk:
		return forEachReplica(local.CopyDisk)
	case workload.ActionRestoreDisk:
		return forEachReplica(local.RestoreDisk)
	case workload.ActionEraseDisk:
		return forEachReplica(local.EraseDisk)
	default:
		return fmt.Errorf("action %q has no targets", fault.Action)
	}
}

func (injector *faultInjector) assignLabels(ctx context.Context, fault workload.Fault) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, primaryTimeout)
	defer cancel()
	primary, membership, err := injector.run.cluster.admin.WaitForMembership(ctx)
	if err != nil {
		return nil, err
	}
	position := slices.Index(membership.Voters, primary.Index)
	indexes := slices.Concat(membership.Voters[position:], membership.Voters[:position], membership.Learners)
	for index := range injector.run.workload.GetTotalReplicaCount() {
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	injector.labelings = append(injector.labelings, labeling{workload.ConvertSeconds(fault.AtS), indexes})
	return []string{"r0 is " + primary.String()}, nil
}
