package main

import (
	"fmt"
	"slices"
	"syscall"
)

// rulesVersion is that of the model. Before it starts, the workload has only the events whose rules it did not change.
const rulesVersion = 6

// mixedVersionFaults are those that need no feature of this build.
var mixedVersionFaults = []string{"kill_primary", "kill_all", "reboot_all", "pause_primary", "isolate_primary",
	"cut_one_way", "flap_links", "crash_loop", "erase_minority", "roll_back_witness", "drop_replies", "pause_majority"}

func (f *injector) replaceBinary(index int, runsRelease bool) {
	f.stopNodes(syscall.SIGTERM, index)
	f.requireService()
	f.nodes[index].runsRelease = runsRelease
	f.startNodes(index)
	f.waitUntilHealthy()
	f.injectOneOf(mixedVersionFaults...)
}

// upgradeNodes follows docs/guide/upgrade.md in a random order of the nodes, with a fault after each restart. It
// reverts the first replica once. It then adds the clients that need the new rules.
func (f *injector) upgradeNodes() {
	order := f.random.Perm(len(f.nodes))
	first := order[slices.IndexFunc(order, func(index int) bool { return index < f.replicaCount })]
	f.replaceBinary(first, false)
	f.replaceBinary(first, true)
	for _, index := range order {
		f.replaceBinary(index, false)
	}
	f.setError(waitUntil(f.ctx, fmt.Sprintf("rules version %d has started", rulesVersion), func() bool {
		return f.err != nil || !slices.ContainsFunc(f.getStatus().Replicas, func(report replicaReport) bool {
			return report.Status.Replica.RulesVersion != rulesVersion
		})
	}))
	f.load.updateRecord(func(history *record) { history.UpgradeTime = f.load.getTime() })
	if f.err == nil && !f.load.isEventLog {
		f.setError(f.load.openVenue(f.ctx))
	}
	if f.err == nil && f.usesTLS {
		f.startRestrictedClients()
	}
	f.injectOneOf(mixedVersionFaults...)
}
