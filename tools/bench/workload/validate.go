package workload

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/reservation"
)

// Limits of a workload.
const (
	MinReplicaCount     = 3
	MaxReplicaCount     = 6
	MaxGatewayCount     = 256
	MaxClientCount      = 1_000_000
	MaxSeatCount        = 1 << 30
	MaxGroupCount       = 64
	MaxEventsPerRequest = multibatch.MaxEventCount
	MaxRequestsPerS     = 100_000_000
	MaxDurationS        = 24 * 3600
	MaxConsumerCount    = 16
	maxReadsPerS        = 1_000_000
	maxFaultDelayMs     = 10_000
	maxCallTimeoutMs    = 60_000
	maxCallRetryCount   = 100
	maxCPUCount         = 1024
	maxPhaseCount       = 1000
	maxCriterionCount   = 1000
	// sumTolerance allows for probabilities rounded to two decimals, such as three times 0.33.
	sumTolerance = 0.0101
)

// ParseReplicaLabel returns N for the label rN.
func ParseReplicaLabel(label string) (int, error) {
	return parseLabel(label, "r", MaxReplicaCount)
}

// ParseGatewayLabel returns N for the label gN.
func ParseGatewayLabel(label string) (int, error) {
	return parseLabel(label, "g", MaxGatewayCount)
}

// ParseJoiningGatewayLabel returns N for the label jN.
func ParseJoiningGatewayLabel(label string) (int, error) {
	return parseLabel(label, "j", MaxGatewayCount)
}

func parseLabel(label, prefix string, limit int) (int, error) {
	digits, hasPrefix := strings.CutPrefix(label, prefix)
	index, err := strconv.Atoi(digits)
	if !hasPrefix || err != nil || index < 0 || index >= limit {
		return 0, fmt.Errorf("label %q is not one of %s0 to %s%d", label, prefix, prefix, limit-1)
	}
	return index, nil
}

var credentialNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// IsCredentialName reports whether name is a valid Group.Credential. Such a name has no directory.
func IsCredentialName(name string) bool { return credentialNamePattern.MatchString(name) }

// validator keeps the first error, so that checks read as a list.
type validator struct {
	workload *Workload
	err      error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = fmt.Errorf(format, arguments...)
	}
}

func (v *validator) requireRange(path string, value, minimum, maximum float64) {
	v.require(value >= minimum && value <= maximum, "%s must be between %s and %s, got %s",
		path, formatNumber(minimum), formatNumber(maximum), formatNumber(value))
}

func (v *validator) requireCount(path string, value, minimum, maximum int) {
	v.requireRange(path, float64(value), float64(minimum), float64(maximum))
}

func (v *validator) requireUnitSum(path string, sum float64) {
	v.require(math.Abs(sum-1) <= sumTolerance, "%s must sum to 1, got %.6g", path, sum)
}

func formatNumber(value float64) string {
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// Validate returns an error that names the first field with an invalid value.
func (workload *Workload) Validate() error {
	v := &validator{workload: workload}
	v.requireCount("replica_count", workload.ReplicaCount, MinReplicaCount, MaxReplicaCount)
	v.requireCount("replica_count plus the add_member actions", workload.GetTotalReplicaCount(), MinReplicaCount,
		MaxReplicaCount)
	v.requireCount("cpu_counts.replica", workload.CPUCounts.Replica, 0, maxCPUCount)
	v.requireCount("cpu_counts.gateways", workload.CPUCounts.Gateways, 0, maxCPUCount)
	v.validateInventory(workload.Inventory)
	v.validateClients(&workload.Clients)
	v.requireCount("consumers.count", workload.Consumers.Count, 0, MaxConsumerCount)
	v.requireRange("consumers.snapshot_at_s", workload.Consumers.SnapshotAtS, 0, MaxDurationS)
	v.requireRange("readers.seat_maps_per_s", workload.Readers.SeatMapsPerS, 0, maxReadsPerS)
	v.requireRange("readers.show_reads_per_s", workload.Readers.ShowReadsPerS, 0, maxReadsPerS)
	v.requireRange("readers.customer_lists_per_s", workload.Readers.CustomerListsPerS, 0, maxReadsPerS)
	v.require(workload.Readers.CustomerListsPerS == 0 || workload.Inventory.Catalog.SoldFraction > 0,
		"readers.customer_lists_per_s needs an inventory.catalog with a sold_fraction above 0")
	if inventory := workload.Inventory; workload.Readers.SeatMapsPerS > 0 {
		v.requireCount("inventory.sections_per_show x seats_per_section, with readers.seat_maps_per_s,",
			inventory.SectionsPerShow*inventory.SeatsPerSection, 1, reservation.MaxSeatMapSeatCount)
	}
	v.requireCount("the number of phases", len(workload.Phases), 1, maxPhaseCount)
	v.requireCount("the number of pass_criteria", len(workload.PassCriteria), 0, maxCriterionCount)
	for index := range workload.Phases {
		v.validatePhase(index)
	}
	if v.err != nil {
		return v.err
	}
	v.requireRange("the sum of phases[].duration_s", workload.GetDuration().Seconds(), 0, MaxDurationS)
	v.requireRange("clients.connect_duration_s", workload.Clients.ConnectDurationS, 0, workload.GetDuration().Seconds())
	for index, fault := range workload.Faults {
		v.validateFault(fmt.Sprintf("faults[%d]", index), fault)
	}
	for index, criterion := range workload.PassCriteria {
		v.validateCriterion(fmt.Sprintf("pass_criteria[%d]", index), criterion)
	}
	return v.err
}

func (v *validator) validateShows(path string, showCount, sectionsPerShow, seatsPerSection int) {
	v.requireCount(path+".show_count", showCount, 1, MaxSeatCount)
	v.requireCount(path+".sections_per_show", sectionsPerShow, 1, reservation.MaxSectionID+1)
	v.requireCount(path+".seats_per_section", seatsPerSection, 1, reservation.MaxSectionCapacity)
	v.requireRange(path+".show_count x sections_per_show x seats_per_section",
		float64(showCount)*float64(sectionsPerShow)*float64(seatsPerSection), 1, MaxSeatCount)
}

func (v *validator) validateInventory(inventory Inventory) {
	v.validateShows("inventory", inventory.ShowCount, inventory.SectionsPerShow, inventory.SeatsPerSection)
	if catalog := inventory.Catalog; catalog != (Catalog{}) {
		v.validateShows("inventory.catalog", catalog.ShowCount, catalog.SectionsPerShow, catalog.SeatsPerSection)
		v.requireRange("inventory.catalog.sold_fraction", catalog.SoldFraction, 0, 1)
		v.requireCount("the seats of inventory and its catalog", inventory.GetSeatCount()+catalog.GetSeatCount(), 1,
			MaxSeatCount)
	}
	v.requireCount("inventory.limit_group_size", inventory.LimitGroupSize, 0, MaxSeatCount)
	v.require(inventory.LimitGroupSize == 0 || inventory.CustomerLimit != 0,
		"inventory.limit_group_size needs inventory.customer_limit")
	v.requireRange("inventory.initial_sold_fraction", inventory.InitialSoldFraction, 0, 1)
	v.requireCount("inventory.customer_limit", inventory.CustomerLimit, 0, reservation.MaxCustomerLimit)
	v.requireCount("inventory.seats_per_row", inventory.SeatsPerRow, 0, min(inventory.SeatsPerSection, math.MaxUint16))
	v.requireCount("inventory.price_level_count", inventory.PriceLevelCount, 0, reservation.MaxPriceLevelCount)
	rowCount := 1
	if inventory.SeatsPerRow > 0 {
		rowCount = (inventory.SeatsPerSection + inventory.SeatsPerRow - 1) / inventory.SeatsPerRow
	}
	v.requireCount("inventory.price_levels_per_section, given price_level_count and the rows of a section,",
		inventory.PriceLevelsPerSection, min(inventory.PriceLevelCount, 1), min(inventory.PriceLevelCount, rowCount))
	if inventory.PriceLevelCount > 0 {
		v.requireCount("inventory.seats_per_section, with price levels,", inventory.SeatsPerSection, 1,
			reservation.MaxClassifiedCapacity)
	}
}

func (v *validator) validateClients(clients *Clients) {
	v.requireCount("the number of clients.groups", len(clients.Groups), 1, MaxGroupCount)
	v.requireCount("clients.count", clients.Count, len(clients.Groups), MaxClientCount)
	v.requireRange("clients.retry_timeout_ms", clients.RetryTimeoutMs, 0, MaxDurationS*1000)
	v.requireRange("clients.queue_timeout_ms", clients.QueueTimeoutMs, 0, MaxDurationS*1000)
	if clients.CallTimeoutMs != 0 || clients.CallRetryCount != 0 {
		v.requireRange("clients.call_timeout_ms", clients.CallTimeoutMs, 1, maxCallTimeoutMs)
	}
	v.requireCount("clients.call_retry_count", clients.CallRetryCount, 0, maxCallRetryCount)
	clientSum, requestSum := 0.0, 0.0
	for index, group := range clients.Groups {
		path := fmt.Sprintf("clients.groups[%d]", index)
		v.require(v.workload.FindGroup(group.Name) == index, "%s.name %q is used twice", path, group.Name)
		v.validateGroup(path, group)
		clientSum += group.ClientFraction
		requestSum += group.RequestFraction
	}
	v.requireUnitSum("clients.groups[].client_fraction", clientSum)
	v.requireUnitSum("clients.groups[].request_fraction", requestSum)
}

func (v *validator) validateGroup(path string, group Group) {
	v.requireRange(path+".client_fraction", group.ClientFraction, 0, 1)
	v.requireRange(path+".request_fraction", group.RequestFraction, 0, 1)
	v.require(group.ClientFraction > 0 || group.RequestFraction == 0,
		"%s has request_fraction %v but client_fraction 0", path, group.RequestFraction)
	if group.InvalidEventFraction != nil {
		v.requireRange(path+".invalid_event_fraction", *group.InvalidEventFraction, 0, 1)
	}
	v.require(group.Credential == "" || IsCredentialName(group.Credential),
		"%s.credential %q must match %s", path, group.Credential, credentialNamePattern)
	v.require(group.Protocol == "" || group.Protocol == ProtocolBinary || group.Protocol == ProtocolHTTP,
		"%s.protocol %q is not one of binary, http", path, group.Protocol)
	v.require(group.Protocol != ProtocolHTTP || group.Behavior == BehaviorNormal,
		"%s.behavior is %q, expected normal with protocol http", path, group.Behavior)
	switch group.Behavior {
	case BehaviorSlowReader, BehaviorSlowWriter:
		v.requireRange(path+".bytes_per_s", group.BytesPerS, 1, 1e12)
		fallthrough
	case BehaviorNormal:
		v.requireCount(path+".max_in_flight", group.MaxInFlight, 1, math.MaxInt32)
	case BehaviorNonReader, BehaviorMalformedRequest:
	default:
		v.require(false, "%s.behavior %q is not one of normal, slow_reader, slow_writer, non_reader, malformed_request",
			path, group.Behavior)
	}
}

func (v *validator) validatePhase(index int) {
	phase, path := &v.workload.Phases[index], fmt.Sprintf("phases[%d]", index)
	v.require(phase.Name == "" || v.workload.FindPhase(phase.Name) == index, "%s.name %q is used twice", path,
		phase.Name)
	v.requireRange(path+".duration_s", phase.DurationS, 0.001, MaxDurationS)
	v.requireRange(path+".requests_per_s", phase.RequestsPerS, 0, MaxRequestsPerS)
	v.requireCount(path+".initial_requests_per_client", phase.InitialRequestsPerClient, 0, 10_000)
	v.requireRange(path+".initial_reconnect_fraction", phase.InitialReconnectFraction, 0, 1)
	v.validateRequestFractions(path+".request_fractions", phase)
	switch phase.Arrival {
	case ArrivalPoisson, ArrivalUniform:
	case ArrivalBurst:
		v.requireRange(path+".burst_period_ms", phase.BurstPeriodMs, 0.001, MaxDurationS*1000)
	default:
		v.require(false, "%s.arrival %q is not one of poisson, uniform, burst", path, phase.Arrival)
	}
	if v.err == nil {
		v.validateTraffic(&phase.Traffic)
		if v.err != nil {
			v.err = fmt.Errorf("%w (in effect in %s)", v.err, path)
		}
	}
}

func (v *validator) validateRequestFractions(path string, phase *Phase) {
	for _, name := range slices.Sorted(maps.Keys(phase.RequestFractions)) {
		v.require(v.workload.FindGroup(name) >= 0, "%s.%s is not a group", path, name)
		v.requireRange(path+"."+name, phase.RequestFractions[name], 0, 1)
	}
	sum := 0.0
	for _, group := range v.workload.Clients.Groups {
		fraction := phase.GetRequestFraction(&group)
		v.require(group.ClientFraction > 0 || fraction == 0, "%s.%s is %v, but the group has client_fraction 0",
			path, group.Name, fraction)
		sum += fraction
	}
	v.requireUnitSum(path+", with the request_fraction of the omitted groups,", sum)
}

func (v *validator) validateTraffic(traffic *Traffic) {
	eventSum := 0.0
	for _, key := range slices.Sorted(maps.Keys(traffic.EventsPerRequest)) {
		eventCount, err := strconv.Atoi(key)
		v.require(err == nil, "unknown field %q; expected an event count", "traffic.events_per_request."+key)
		v.requireCount("an event count in traffic.events_per_request", eventCount, 1, MaxEventsPerRequest)
		v.requireRange("traffic.events_per_request."+key, traffic.EventsPerRequest[key], 0, 1)
		eventSum += traffic.EventsPerRequest[key]
	}
	v.requireUnitSum("traffic.events_per_request", eventSum)
	mix := traffic.OperationMix
	v.requireRange("traffic.operation_mix.hold", mix.Hold, 0, 1)
	v.requireRange("traffic.operation_mix.confirm", mix.Confirm, 0, 1)
	v.requireRange("traffic.operation_mix.release", mix.Release, 0, 1)
	v.requireRange("traffic.operation_mix.lookup", mix.Lookup, 0, 1)
	v.requireRange("traffic.operation_mix.hold_best_available", mix.HoldBestAvailable, 0, 1)
	v.requireRange("traffic.operation_mix.hold_in_show", mix.HoldInShow, 0, 1)
	v.requireRange("traffic.operation_mix.lookup_availability", mix.LookupAvailability, 0, 1)
	v.requireUnitSum("traffic.operation_mix",
		mix.Hold+mix.Confirm+mix.Release+mix.Lookup+mix.HoldBestAvailable+mix.HoldInShow+mix.LookupAvailability)
	v.require(!traffic.HasIncompressibleEvents || traffic.Checkout == nil && v.workload.Inventory.CustomerLimit == 0,
		"traffic.incompressible_events gives each event its own reservation and customer, so it excludes "+
			"traffic.checkout and inventory.customer_limit")
	if traffic.Checkout != nil {
		v.validateCheckout(traffic.Checkout)
	}
	v.requireCount("traffic.hold_timeout_s", traffic.HoldTimeoutS, 0, MaxHoldTimeoutS)
	v.requireRange("traffic.skew.zipf_exponent", traffic.Skew.ZipfExponent, 0, 100)
	if exponent := traffic.Skew.ShowZipfExponent; exponent != nil {
		v.requireRange("traffic.skew.show_zipf_exponent", *exponent, 0, 100)
	}
	v.requireRange("traffic.skew.hot_section_fraction", traffic.Skew.HotSectionFraction, 0, 1)
	v.requireRange("traffic.invalid_event_fraction", traffic.InvalidEventFraction, 0, 1)
	v.requireRange("traffic.duplicate_request_fraction", traffic.DuplicateRequestFraction, 0, 1)
	v.requireRange("traffic.reconnect_fraction_per_s", traffic.ReconnectFractionPerS, 0, 1000)
	v.requireRange("traffic.session_replacement_fraction_per_s", traffic.SessionReplacementFractionPerS, 0, 1000)
}

func (v *validator) validateCheckout(checkout *Checkout) {
	v.requireRange("traffic.checkout.confirm_fraction", checkout.ConfirmFraction, 0, 1)
	v.requireRange("traffic.checkout.release_fraction", checkout.ReleaseFraction, 0, 1)
	sum := checkout.ConfirmFraction + checkout.ReleaseFraction
	v.require(sum <= 1+sumTolerance,
		"traffic.checkout.confirm_fraction and release_fraction must sum to at most 1, got %.6g", sum)
	v.requireRange("traffic.checkout.min_delay_s", checkout.MinDelayS, 0, MaxDurationS)
	v.requireRange("traffic.checkout.max_delay_s", checkout.MaxDelayS, checkout.MinDelayS, MaxDurationS)
	v.requireRange("traffic.checkout.redelivery_fraction", checkout.RedeliveryFraction, 0, 1)
	v.requireRange("traffic.checkout.second_show_fraction", checkout.SecondShowFraction, 0, 1)
	v.require(checkout.SecondShowFraction == 0 || sum > 0 && v.workload.Inventory.ShowCount > 1,
		"traffic.checkout.second_show_fraction needs at least 2 shows, and a confirm_fraction or a release_fraction")
}

func (v *validator) requireReplicaLabels(path string, labels ...string) {
	for _, label := range labels {
		_, err := parseLabel(label, "r", v.workload.GetTotalReplicaCount())
		v.require(err == nil, "%s: %v", path, err)
	}
}

func (v *validator) validateFault(path string, fault Fault) {
	v.requireRange(path+".at_s", fault.AtS, 0, MaxDurationS)
	v.require(fault.Demote == nil || fault.Action == ActionPromoteMember, "%s.demote needs action %q, got %q", path,
		ActionPromoteMember, fault.Action)
	v.requireReplicaLabels(path+".demote", fault.Demote...)
	switch fault.Action {
	case ActionAssignLabels, ActionHeal:
	case ActionAddMember:
		v.require(len(fault.Targets) == 0, "%s.targets must be empty for action %q", path, fault.Action)
	case ActionJoinGateway:
		v.require(len(fault.Targets) > 0, "%s.targets must name a gateway for action %q", path, fault.Action)
		for _, label := range fault.Targets {
			_, err := ParseJoiningGatewayLabel(label)
			v.require(err == nil, "%s.targets: %v", path, err)
		}
	case ActionPartition:
		v.require(len(fault.Sides) >= 2, "%s.sides must have at least 2 lists, got %d", path, len(fault.Sides))
		v.require(!fault.OneWay || len(fault.Sides) == 2, "%s.one_way needs exactly 2 sides, got %d", path,
			len(fault.Sides))
		labels := slices.Concat(fault.Sides...)
		v.requireReplicaLabels(path+".sides", labels...)
		slices.Sort(labels)
		v.require(len(slices.Compact(slices.Clone(labels))) == len(labels), "%s.sides names a replica twice: %v", path,
			fault.Sides)
	case ActionKill, ActionTerminate, ActionRestart, ActionPause, ActionResume, ActionPowerLoss, ActionCopyDisk,
		ActionRestoreDisk, ActionEraseDisk, ActionPromoteMember, ActionRemoveMember:
		v.require(len(fault.Targets) > 0, "%s.targets must name a replica for action %q", path, fault.Action)
		v.requireReplicaLabels(path+".targets", fault.Targets...)
	case ActionStutter, ActionDelay, ActionSlowDisk, ActionClear:
		v.validateSlowdown(path, fault)
	default:
		v.require(fault.Action.TargetsGateways(), "%s.action %q is not a fault action", path, fault.Action)
		v.require(len(fault.Targets) > 0, "%s.targets must name a gateway for action %q", path, fault.Action)
		for _, label := range fault.Targets {
			_, err := ParseGatewayLabel(label)
			_, joiningErr := ParseJoiningGatewayLabel(label)
			v.require(err == nil || joiningErr == nil, "%s.targets: %v", path, err)
		}
	}
}

func (v *validator) validateSlowdown(path string, fault Fault) {
	v.require(len(fault.Targets) > 0, "%s.targets must name a node for action %q", path, fault.Action)
	for _, label := range fault.Targets {
		if _, err := ParseGatewayLabel(label); err != nil || fault.Action == ActionSlowDisk {
			v.requireReplicaLabels(path+".targets", label)
		}
	}
	switch fault.Action {
	case ActionStutter:
		v.requireRange(path+".pause_ms", fault.PauseMs, 1, maxFaultDelayMs)
		v.requireRange(path+".period_ms", fault.PeriodMs, fault.PauseMs+1, MaxDurationS*1000)
	case ActionDelay, ActionSlowDisk:
		v.requireRange(path+".delay_ms", fault.DelayMs, 0.001, maxFaultDelayMs)
	default:
	}
}

func (v *validator) validateCriterion(path string, criterion Criterion) {
	v.require(slices.Contains(knownMetrics, criterion.Metric), "%s.metric %q is not one of %v", path, criterion.Metric,
		knownMetrics)
	v.require(criterion.Min != nil || criterion.Max != nil, "%s needs min or max", path)
	v.require(criterion.Phase == "" || v.workload.FindPhase(criterion.Phase) >= 0, "%s.phase %q is not a phase", path,
		criterion.Phase)
	v.require(criterion.Group == "" || v.workload.FindGroup(criterion.Group) >= 0, "%s.group %q is not a group", path,
		criterion.Group)
	v.require(criterion.Operation == "" || criterion.GetOperation() != 0, "%s.operation %q is not one of %v", path,
		criterion.Operation, criterionOperations)
	if interval := criterion.IntervalS; interval != nil {
		v.require(criterion.Phase == "", "%s has both phase and interval_s", path)
		v.require(len(interval) == 2 && interval[0] >= 0 && interval[0] < interval[1] && interval[1] <= MaxDurationS,
			"%s.interval_s must be [start, end] with 0 <= start < end <= %d, got %v", path, MaxDurationS, interval)
	}
	v.require(criterion.Target != "" || criterion.Metric != MetricCatchUpS, "%s needs a target for metric %s", path,
		criterion.Metric)
	if criterion.Target != "" {
		v.requireReplicaLabels(path+".target", criterion.Target)
	}
}

// FindPhase returns the index of the first phase with the given name, or -1.
func (workload *Workload) FindPhase(name string) int {
	return slices.IndexFunc(workload.Phases, func(phase Phase) bool { return phase.Name == name })
}

// FindGroup returns the index of the first group with the given name, or -1.
func (workload *Workload) FindGroup(name string) int {
	return slices.IndexFunc(workload.Clients.Groups, func(group Group) bool { return group.Name == name })
}
