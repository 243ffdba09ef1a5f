package simulator

import (
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// Counter names something that runs should reach.
type Counter int

// The counters.
const (
	CounterOp Counter = iota
	CounterAcknowledgedRequest
	CounterKeyedRequest
	CounterKeylessRequest
	CounterGatewaySwitch
	CounterHedgedRequest
	CounterUnknownOutcome
	CounterNotApplied
	CounterDuplicate
	CounterGap
	CounterStale
	CounterUnknownSession
	CounterReplyCacheFull
	CounterTableFull
	CounterViewChange
	CounterTruncation
	CounterRollback
	CounterRepairedPrepare
	CounterCheckpoint
	CounterStateTransfer
	CounterRecovery
	CounterMissingPack
	CounterSpooledPrepare
	CounterSpoolRead
	CounterForwardedResult
	CounterCrashInStorageCall
	CounterFailedSync
	CounterOverlappingWrite
	CounterOldDisk
	CounterEmptyDisk
	CounterFormerMachine
	CounterResumedOldProcess
	CounterFencedOldProcess
	CounterSealedStart
	CounterDetectedDamage
	CounterReopen
	CounterArchivedPrepare
	CounterRestore
	CounterForcedQuorum
	CounterAbandonedDisk
	CounterLostMajority
	CounterMajorityOnly
	CounterDeliveredChange
	CounterSnapshot
	CounterResumedSnapshot
	CounterLostOffset
	// The other counters need special Options or parameters.
	CounterRequestUnderEarlierRules
	CounterMembershipChange
	CounterVoterChange
	CounterReusedSlot
	CounterRelayedPrepare
	CounterPromotion
	CounterRegistration
	CounterRegisteredConnection
	CounterDrainedGateway
	CounterLossyFork
	CounterRefusedCommand
	CounterInterruptedCommand
	CounterAbandonedLog
	CounterRewoundConsumer
	CounterRefusedRestore
	CounterShedCall
	CounterShedRequest
	CounterDroppedRequest
	counterCount
)

var counterNames = [counterCount]string{
	"op", "acknowledged_request", "keyed_request", "keyless_request", "gateway_switch", "hedged_request",
	"unknown_outcome", "not_applied", "duplicate", "gap", "stale", "unknown_session",
	"reply_cache_full", "table_full", "view_change", "truncation", "rollback", "repaired_prepare", "checkpoint",
	"state_transfer",
	"recovery", "missing_copy", "spooled_prepare", "spool_read", "forwarded_result",
	"crash_in_storage_call", "failed_sync", "overlapping_write", "old_disk", "empty_disk", "former_machine",
	"resumed_old_process", "fenced_old_process", "sealed_start",
	"detected_damage", "reopen", "archived_prepare", "restore", "forced_quorum", "abandoned_disk", "lost_majority",
	"majority_only",
	"delivered_change", "snapshot", "resumed_snapshot", "lost_offset", "request_under_earlier_rules",
	"membership_change", "voter_change", "reused_slot", "relayed_prepare", "promotion",
	"registration", "registered_connection", "drained_gateway",
	"lossy_fork", "refused_command", "interrupted_command", "abandoned_log", "rewound_consumer", "refused_restore",
	"shed_call", "shed_request", "dropped_request",
}

// String returns the name of the counter in snake case.
func (c Counter) String() string { return counterNames[c] }

// Counters holds a count for each Counter.
type Counters [counterCount]uint64

// Add adds the counts of other.
func (c *Counters) Add(other *Counters) {
	for counter, count := range other {
		c[counter] += count
	}
}

// String returns one line for each counter.
func (c *Counters) String() string {
	var text strings.Builder
	for counter, count := range c {
		fmt.Fprintf(&text, "%-22s %d\n", Counter(counter), count)
	}
	return text.String()
}

func (c *Counters) addReplicaStatus(status replica.Status) {
	c[CounterViewChange] += status.ViewChangeCount
	c[CounterTruncation] += status.TruncationCount
	c[CounterRollback] += status.RollbackCount
	c[CounterRepairedPrepare] += status.RepairedPrepareCount
	c[CounterCheckpoint] += status.CheckpointCount
	c[CounterStateTransfer] += status.StateTransferCount
	c[CounterRecovery] += status.RecoveryCount
	c[CounterSpooledPrepare] += status.SpooledPrepareCount
	c[CounterMissingPack] += status.MissingPackCount
}

var statusCounters = map[multibatch.Status]Counter{
	multibatch.StatusDuplicate:      CounterDuplicate,
	multibatch.StatusGap:            CounterGap,
	multibatch.StatusStale:          CounterStale,
	multibatch.StatusUnknownSession: CounterUnknownSession,
	multibatch.StatusBusy:           CounterReplyCacheFull,
	multibatch.StatusTableFull:      CounterTableFull,
}

func (c *Counters) addStatus(status multibatch.Status) {
	if counter, exists := statusCounters[status]; exists {
		c[counter]++
	}
}
