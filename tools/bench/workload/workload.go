// Package workload parses, validates and adjusts the JSON files that describe a benchmark run.
// The format is documented in docs/reference/workloads.md.
package workload

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// Workload is a parsed workload file with every profile-dependent number resolved.
type Workload struct {
	Name         string      `json:"name"`
	Authorship   string      `json:"authorship,omitempty"`
	Seed         uint64      `json:"seed"`
	Profiles     []string    `json:"profiles,omitempty"`
	ReplicaCount int         `json:"replica_count"`
	CPUCounts    CPUCounts   `json:"cpu_counts,omitzero"`
	HasArchive   bool        `json:"archive,omitempty"`
	Inventory    Inventory   `json:"inventory"`
	Clients      Clients     `json:"clients"`
	Traffic      Traffic     `json:"traffic"`
	Consumers    Consumers   `json:"consumers,omitzero"`
	Readers      Readers     `json:"readers,omitzero"`
	Phases       []Phase     `json:"phases"`
	Faults       []Fault     `json:"faults,omitempty"`
	PassCriteria []Criterion `json:"pass_criteria,omitempty"`
}

// CPUCounts confines the nodes of a local cluster. A count of 0 is derived from the load.
type CPUCounts struct {
	// Replica applies to each replica, and Gateways to all gateways together.
	Replica  int `json:"replica"`
	Gateways int `json:"gateways"`
}

// Inventory is the venue that setup creates.
type Inventory struct {
	ShowCount           int     `json:"show_count"`
	SectionsPerShow     int     `json:"sections_per_show"`
	SeatsPerSection     int     `json:"seats_per_section"`
	InitialSoldFraction float64 `json:"initial_sold_fraction"`
	// SeatsPerRow is 0 if each section is one row and nothing has a label.
	SeatsPerRow int `json:"seats_per_row,omitempty"`
	// PriceLevelCount and PriceLevelsPerSection are both 0 if no seat has a price level.
	PriceLevelCount       int `json:"price_level_count,omitempty"`
	PriceLevelsPerSection int `json:"price_levels_per_section,omitempty"`
	// CustomerLimit is 0 for none.
	CustomerLimit int `json:"customer_limit,omitempty"`
	// LimitGroupSize consecutive shows share one customer limit. It is 0 if each has its own.
	LimitGroupSize int     `json:"limit_group_size,omitempty"`
	Catalog        Catalog `json:"catalog,omitzero"`
}

// Catalog describes further shows, which get no writes after the setup.
type Catalog struct {
	ShowCount       int     `json:"show_count"`
	SectionsPerShow int     `json:"sections_per_show"`
	SeatsPerSection int     `json:"seats_per_section"`
	SoldFraction    float64 `json:"sold_fraction"`
}

// GetSeatCount returns the number of seats in all shows of the catalog.
func (catalog Catalog) GetSeatCount() int {
	return catalog.ShowCount * catalog.SectionsPerShow * catalog.SeatsPerSection
}

// GetSectionCount returns the number of sections in all shows.
func (inventory Inventory) GetSectionCount() int {
	return inventory.ShowCount * inventory.SectionsPerShow
}

// GetSeatCount returns the number of seats in all shows.
func (inventory Inventory) GetSeatCount() int {
	return inventory.GetSectionCount() * inventory.SeatsPerSection
}

// Clients describes the client population. Each client has its own session and connection.
type Clients struct {
	Count int `json:"count"`
	// ConnectDurationS, if not 0, makes the clients connect within that time from the start of the first phase.
	ConnectDurationS float64 `json:"connect_duration_s,omitempty"`
	// RetryTimeoutMs is the client library's resend timeout; 0 keeps its default.
	RetryTimeoutMs float64 `json:"retry_timeout_ms,omitempty"`
	// QueueTimeoutMs is how long a request may stay unsent before it is dropped.
	QueueTimeoutMs float64 `json:"queue_timeout_ms"`
	// CallTimeoutMs, if not 0, is the time after which the caller of a normal client gives up. It then repeats the call
	// up to CallRetryCount times.
	CallTimeoutMs  float64 `json:"call_timeout_ms,omitempty"`
	CallRetryCount int     `json:"call_retry_count,omitempty"`
	Groups         []Group `json:"groups"`
}

// GetMaxQueueTime returns the longest time for which a request of any client may stay unsent.
func (clients *Clients) GetMaxQueueTime() time.Duration {
	return ConvertMilliseconds(max(clients.QueueTimeoutMs, clients.CallTimeoutMs*float64(1+clients.CallRetryCount)))
}

// Consumers describes the readers of the change feed. Each uses the public client and reads every change.
type Consumers struct {
	Count int `json:"count"`
	// SnapshotAtS, if positive, is the time at which one more reader fetches a snapshot.
	SnapshotAtS float64 `json:"snapshot_at_s,omitempty"`
}

// Readers describes the open-loop HTTP reads that run beside the requests of all phases.
type Readers struct {
	SeatMapsPerS float64 `json:"seat_maps_per_s"`
	// ShowReadsPerS is the rate of reads of a show's counts by section and price level.
	ShowReadsPerS float64 `json:"show_reads_per_s"`
	// CustomerListsPerS is the rate of reads of the tickets of a customer of the catalog.
	CustomerListsPerS float64 `json:"customer_lists_per_s,omitempty"`
}

// GetRate returns the reads of all kinds per second.
func (readers Readers) GetRate() float64 {
	return readers.SeatMapsPerS + readers.ShowReadsPerS + readers.CustomerListsPerS
}

// Protocol is that of a group's requests. Empty means ProtocolBinary.
type Protocol string

// The protocols.
const (
	ProtocolBinary Protocol = "binary"
	ProtocolHTTP   Protocol = "http"
)

// Behavior is how the clients of a group use their connections.
type Behavior string

// The client behaviors.
const (
	BehaviorNormal           Behavior = "normal"
	BehaviorSlowReader       Behavior = "slow_reader"
	BehaviorSlowWriter       Behavior = "slow_writer"
	BehaviorNonReader        Behavior = "non_reader"
	BehaviorMalformedRequest Behavior = "malformed_request"
)

// Group is a set of clients with one behavior.
type Group struct {
	Name            string   `json:"name"`
	ClientFraction  float64  `json:"client_fraction"`
	RequestFraction float64  `json:"request_fraction"`
	MaxInFlight     int      `json:"max_in_flight"`
	Behavior        Behavior `json:"behavior"`
	Protocol        Protocol `json:"protocol,omitempty"`
	// InvalidEventFraction overrides Traffic.InvalidEventFraction when it is not nil.
	InvalidEventFraction *float64 `json:"invalid_event_fraction,omitempty"`
	// BytesPerS limits each slow_reader or slow_writer client.
	BytesPerS float64 `json:"bytes_per_s,omitempty"`
	// Credential names the group's own sales credential. Empty selects that of the worker.
	Credential string `json:"credential,omitempty"`
}

// Traffic describes the content of requests and the churn of connections and sessions.
type Traffic struct {
	// EventsPerRequest maps an event count, in decimal, to its probability.
	EventsPerRequest               map[string]float64 `json:"events_per_request"`
	OperationMix                   OperationMix       `json:"operation_mix"`
	Skew                           Skew               `json:"skew"`
	InvalidEventFraction           float64            `json:"invalid_event_fraction"`
	DuplicateRequestFraction       float64            `json:"duplicate_request_fraction"`
	ReconnectFractionPerS          float64            `json:"reconnect_fraction_per_s"`
	SessionReplacementFractionPerS float64            `json:"session_replacement_fraction_per_s"`
	// HoldTimeoutS is 0 if holds outlast the run.
	HoldTimeoutS int `json:"hold_timeout_s"`
	// HasIncompressibleEvents makes the events of a request differ in every field that may differ.
	HasIncompressibleEvents bool `json:"incompressible_events"`
	// Checkout, unless it is nil, ends each successful hold instead of OperationMix.Confirm and Release.
	Checkout *Checkout `json:"checkout,omitempty"`
}

// Checkout describes what follows a successful hold. An order that is neither confirmed nor released is abandoned.
type Checkout struct {
	ConfirmFraction float64 `json:"confirm_fraction"`
	ReleaseFraction float64 `json:"release_fraction"`
	MinDelayS       float64 `json:"min_delay_s"`
	MaxDelayS       float64 `json:"max_delay_s"`
	// RedeliveryFraction of the ended orders are sent again by another client.
	RedeliveryFraction float64 `json:"redelivery_fraction"`
	// SecondShowFraction of the orders add a hold in another show, and are then confirmed or released.
	SecondShowFraction float64 `json:"second_show_fraction,omitempty"`
}

// MaxHoldTimeoutS is the largest value of Traffic.HoldTimeoutS.
const MaxHoldTimeoutS = 12 * 60 * 60

// OperationMix is the probability of each operation per request.
type OperationMix struct {
	Hold    float64 `json:"hold"`
	Confirm float64 `json:"confirm"`
	Release float64 `json:"release"`
	Lookup  float64 `json:"lookup"`
	// HoldBestAvailable is one event, for as many seats as the drawn event count.
	HoldBestAvailable float64 `json:"hold_best_available"`
	// HoldInShow is the same in the whole show, at a uniformly drawn price level.
	HoldInShow float64 `json:"hold_in_show"`
	// LookupAvailability is one event, for one price level of the drawn section.
	LookupAvailability float64 `json:"lookup_availability"`
}

// Skew describes how requests are distributed over sections.
type Skew struct {
	ZipfExponent       float64 `json:"zipf_exponent"`
	HotSectionFraction float64 `json:"hot_section_fraction"`
	// ShowZipfExponent, unless it is nil, ranks the shows. ZipfExponent then ranks the sections of each show.
	ShowZipfExponent *float64 `json:"show_zipf_exponent,omitempty"`
}

// Arrival is the process that spaces a phase's requests in time.
type Arrival string

// The arrival processes.
const (
	ArrivalPoisson Arrival = "poisson"
	ArrivalUniform Arrival = "uniform"
	ArrivalBurst   Arrival = "burst"
)

// Phase is a period of constant offered load.
type Phase struct {
	Name          string  `json:"name"`
	DurationS     float64 `json:"duration_s"`
	RequestsPerS  float64 `json:"requests_per_s"`
	Arrival       Arrival `json:"arrival"`
	BurstPeriodMs float64 `json:"burst_period_ms,omitempty"`
	// Traffic is the workload's traffic with this phase's overrides applied.
	Traffic                  Traffic `json:"traffic"`
	InitialRequestsPerClient int     `json:"initial_requests_per_client,omitempty"`
	InitialReconnectFraction float64 `json:"initial_reconnect_fraction,omitempty"`
	// RequestFractions replaces Group.RequestFraction of the groups that it names.
	RequestFractions map[string]float64 `json:"request_fractions,omitempty"`
}

// GetRequestFraction returns the share of group in the requests of the phase.
func (phase *Phase) GetRequestFraction(group *Group) float64 {
	if fraction, exists := phase.RequestFractions[group.Name]; exists {
		return fraction
	}
	return group.RequestFraction
}

// Action is a kind of fault.
type Action string

// The fault actions.
const (
	ActionAssignLabels   Action = "assign_labels"
	ActionKill           Action = "kill"
	ActionRestart        Action = "restart"
	ActionPause          Action = "pause"
	ActionResume         Action = "resume"
	ActionPartition      Action = "partition"
	ActionHeal           Action = "heal"
	ActionPowerLoss      Action = "power_loss"
	ActionCopyDisk       Action = "copy_disk"
	ActionRestoreDisk    Action = "restore_disk"
	ActionEraseDisk      Action = "erase_disk"
	ActionKillGateway    Action = "kill_gateway"
	ActionRestartGateway Action = "restart_gateway"
	ActionPauseGateway   Action = "pause_gateway"
	ActionResumeGateway  Action = "resume_gateway"
	// ActionTerminate and ActionTerminateGateway send SIGTERM and wait for the exit.
	ActionTerminate        Action = "terminate"
	ActionTerminateGateway Action = "terminate_gateway"
	// These slow down replicas or gateways until ActionClear. ActionSlowDisk applies only to replicas.
	ActionStutter  Action = "stutter"
	ActionDelay    Action = "delay"
	ActionSlowDisk Action = "slow_disk"
	ActionClear    Action = "clear"
	// These run "packlog member". ActionAddMember has no targets, and starts the next replica.
	ActionAddMember     Action = "add_member"
	ActionPromoteMember Action = "promote_member"
	ActionRemoveMember  Action = "remove_member"
	// ActionJoinGateway starts gateways that register themselves.
	ActionJoinGateway Action = "join_gateway"
)

// TargetsGateways reports whether all targets of the action are gateway labels.
func (action Action) TargetsGateways() bool {
	switch action {
	case ActionKillGateway, ActionTerminateGateway, ActionRestartGateway, ActionPauseGateway, ActionResumeGateway:
		return true
	default:
		return false
	}
}

// ChangesMembers reports whether the action runs "packlog member".
func (action Action) ChangesMembers() bool {
	return action == ActionAddMember || action == ActionPromoteMember || action == ActionRemoveMember
}

// Fault is one step of the fault schedule.
type Fault struct {
	AtS     float64    `json:"at_s"`
	Action  Action     `json:"action"`
	Targets []string   `json:"targets,omitempty"`
	Sides   [][]string `json:"sides,omitempty"`
	OneWay  bool       `json:"one_way,omitempty"`
	// Demote lists the voters that the targets of ActionPromoteMember replace.
	Demote []string `json:"demote,omitempty"`
	// PauseMs and PeriodMs belong to ActionStutter, and DelayMs to ActionDelay and ActionSlowDisk.
	PauseMs  float64 `json:"pause_ms,omitempty"`
	PeriodMs float64 `json:"period_ms,omitempty"`
	DelayMs  float64 `json:"delay_ms,omitempty"`
}

// Criterion bounds one metric over a phase, an interval or the whole run. Bounds are inclusive.
type Criterion struct {
	Metric    Metric    `json:"metric"`
	Min       *float64  `json:"min,omitempty"`
	Max       *float64  `json:"max,omitempty"`
	Phase     string    `json:"phase,omitempty"`
	IntervalS []float64 `json:"interval_s,omitempty"`
	Group     string    `json:"group,omitempty"`
	Target    string    `json:"target,omitempty"`
	Operation string    `json:"operation,omitempty"`
}

var criterionOperations = []reservation.Operation{
	reservation.OperationHold, reservation.OperationHoldBestAvailable, reservation.OperationConfirm,
	reservation.OperationRelease, reservation.OperationLookup, reservation.OperationLookupAvailability,
	reservation.OperationHoldInShow,
}

// GetOperation returns the operation that the criterion selects, or 0 if it names none.
func (criterion *Criterion) GetOperation() reservation.Operation {
	for _, operation := range criterionOperations {
		if operation.String() == criterion.Operation {
			return operation
		}
	}
	return 0
}

// ConvertSeconds converts a number of seconds to a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// ConvertMilliseconds converts a number of milliseconds to a duration.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return ConvertSeconds(milliseconds / 1000)
}

// GetPhaseStart returns the time at which a phase starts. Index len(Phases) gives the end of the run.
func (workload *Workload) GetPhaseStart(phaseIndex int) time.Duration {
	var start time.Duration
	for _, phase := range workload.Phases[:phaseIndex] {
		start += ConvertSeconds(phase.DurationS)
	}
	return start
}

// GetDuration returns the total duration of all phases.
func (workload *Workload) GetDuration() time.Duration {
	return workload.GetPhaseStart(len(workload.Phases))
}

// GetPeakRate returns the highest requests_per_s of any phase.
func (workload *Workload) GetPeakRate() float64 {
	peakRate := 0.0
	for _, phase := range workload.Phases {
		peakRate = max(peakRate, phase.RequestsPerS)
	}
	return peakRate
}

// GetGroupBoundaries returns len(Groups)+1 client indexes: group g consists of the clients from
// boundary g up to boundary g+1. Every group with a positive client_fraction gets at least one client.
func (clients *Clients) GetGroupBoundaries() []int {
	totalFraction, remainingGroupCount := 0.0, 0
	for _, group := range clients.Groups {
		totalFraction += group.ClientFraction
		if group.ClientFraction > 0 {
			remainingGroupCount++
		}
	}
	boundaries := make([]int, 1, len(clients.Groups)+1)
	cumulativeFraction, boundary := 0.0, 0
	for _, group := range clients.Groups {
		if group.ClientFraction > 0 {
			cumulativeFraction += group.ClientFraction
			remainingGroupCount--
			rounded := int(math.Round(cumulativeFraction / totalFraction * float64(clients.Count)))
			boundary = min(max(rounded, boundary+1), clients.Count-remainingGroupCount)
		}
		boundaries = append(boundaries, boundary)
	}
	return boundaries
}

// HasMisbehavingGroup reports whether a group has another behavior than BehaviorNormal.
func (clients *Clients) HasMisbehavingGroup() bool {
	return slices.ContainsFunc(clients.Groups, func(group Group) bool { return group.Behavior != BehaviorNormal })
}

// CountHTTPClients returns the number of clients in the groups with ProtocolHTTP.
func (clients *Clients) CountHTTPClients() (clientCount int) {
	boundaries := clients.GetGroupBoundaries()
	for index, group := range clients.Groups {
		if group.Protocol == ProtocolHTTP {
			clientCount += boundaries[index+1] - boundaries[index]
		}
	}
	return clientCount
}

// RemoveHTTP removes the readers, and gives every group ProtocolBinary.
func (workload *Workload) RemoveHTTP() {
	workload.Readers, workload.Clients.Groups = Readers{}, slices.Clone(workload.Clients.Groups)
	for index := range workload.Clients.Groups {
		workload.Clients.Groups[index].Protocol = ProtocolBinary
	}
	workload.PassCriteria = slices.DeleteFunc(slices.Clone(workload.PassCriteria), func(criterion Criterion) bool {
		return criterion.Metric == MetricReadLatencyP99Ms
	})
}

// GetCredentialNames returns the distinct values of Group.Credential, without the empty one.
func (clients *Clients) GetCredentialNames() (names []string) {
	for _, group := range clients.Groups {
		if group.Credential != "" && !slices.Contains(names, group.Credential) {
			names = append(names, group.Credential)
		}
	}
	return names
}

// GetMinimumGatewayCount returns the number of listed gateways that the fault schedule names.
func (workload *Workload) GetMinimumGatewayCount() int {
	return workload.countLabels(ParseGatewayLabel)
}

// CountJoiningGateways returns the number of gateways that register themselves.
func (workload *Workload) CountJoiningGateways() int {
	return workload.countLabels(ParseJoiningGatewayLabel)
}

func (workload *Workload) countLabels(parse func(string) (int, error)) (labelCount int) {
	for _, fault := range workload.Faults {
		for _, target := range fault.Targets {
			if index, err := parse(target); err == nil {
				labelCount = max(labelCount, index+1)
			}
		}
	}
	return labelCount
}

// GetTotalReplicaCount returns ReplicaCount plus the replicas that the fault schedule adds.
func (workload *Workload) GetTotalReplicaCount() int {
	replicaCount := workload.ReplicaCount
	for _, fault := range workload.Faults {
		if fault.Action == ActionAddMember {
			replicaCount++
		}
	}
	return replicaCount
}

// CountFailingGateways returns the highest number of gateways that are killed, paused or slow at once.
func (workload *Workload) CountFailingGateways() int {
	failing, highestCount := map[string]bool{}, 0
	for _, fault := range workload.Faults {
		for _, target := range fault.Targets {
			if _, err := ParseGatewayLabel(target); err != nil {
				continue
			}
			switch fault.Action {
			case ActionRestartGateway, ActionResumeGateway, ActionClear:
				delete(failing, target)
			default:
				failing[target] = true
			}
		}
		highestCount = max(highestCount, len(failing))
	}
	return highestCount
}

// HasAction reports whether the fault schedule contains action.
func (workload *Workload) HasAction(action Action) bool {
	return slices.ContainsFunc(workload.Faults, func(fault Fault) bool { return fault.Action == action })
}
