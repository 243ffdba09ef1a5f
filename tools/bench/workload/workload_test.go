package workload

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const testDocument = `{
  "name": "test", "authorship": "a test", "seed": 18446744073709551615, "replica_count": 4,
  "inventory": {"show_count": 2, "sections_per_show": 3, "seats_per_section": 1e2},
  "clients": {
    "count": {"single_machine": 10, "multi_machine": 1000}, "queue_timeout_ms": 50,
    "groups": [{"name": "all", "client_fraction": 1, "request_fraction": 1, "max_in_flight": 8, "behavior": "normal"}]
  },
  "traffic": {
    "events_per_request": {"1": {"single_machine": 1, "multi_machine": 0.5},
      "2": {"single_machine": 0, "multi_machine": 0.5}}, "operation_mix": {"hold": 0.9, "lookup": 0.1},
    "skew": {"zipf_exponent": 0.9, "hot_section_fraction": 0.1}, "invalid_event_fraction": 0.25
  },
  "phases": [
    {"name": "first", "duration_s": 1.5, "requests_per_s": 100, "arrival": "poisson"},
    {"name": "second", "duration_s": 2, "requests_per_s": 200, "arrival": "uniform",
     "traffic": {"operation_mix": {"release": 1}, "skew": {"hot_section_fraction": 0.5}}}
  ],
  "faults": [{"at_s": 1, "action": "kill", "targets": ["r3"]}],
  "pass_criteria": [{"metric": "stall_ms", "phase": "first", "max": 5}]
}`

func mustParse(t *testing.T, profile string) *Workload {
	t.Helper()
	parsed, err := Parse([]byte(testDocument), profile)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestExampleWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	for _, path := range paths {
		header := struct{ Profiles []string }{[]string{ProfileSingleMachine}}
		data, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, json.Unmarshal(data, &header)))
		for _, profile := range header.Profiles {
			if _, err := Load(path, profile); err != nil {
				t.Error(err)
			}
		}
	}
	for _, cpuCount := range []int{1, 2, 32, 256} {
		if err := NewDefault(cpuCount).Validate(); err != nil {
			t.Errorf("default for %d cores: %v", cpuCount, err)
		}
	}
}

func TestProfileSelectsNumbers(t *testing.T) {
	for profile, expectedCount := range map[string]int{ProfileSingleMachine: 10, ProfileMultiMachine: 1000,
		ProfileSoak: 1000} {
		if count := mustParse(t, profile).Clients.Count; count != expectedCount {
			t.Errorf("profile %s has %d clients, expected %d", profile, count, expectedCount)
		}
	}
	_, err := Parse([]byte(testDocument), "other")
	if err == nil ||
		!strings.Contains(err.Error(), `clients.count has no value for profile "other"`) {
		t.Errorf("an unknown profile gave %v", err)
	}
}

func TestPhaseInheritsTraffic(t *testing.T) {
	parsed := mustParse(t, ProfileSingleMachine)
	expected := parsed.Traffic
	if !reflect.DeepEqual(parsed.Phases[0].Traffic, expected) {
		t.Errorf("the first phase has %+v, expected %+v", parsed.Phases[0].Traffic, expected)
	}
	expected.OperationMix, expected.Skew.HotSectionFraction = OperationMix{Release: 1}, 0.5
	if !reflect.DeepEqual(parsed.Phases[1].Traffic, expected) {
		t.Errorf("the second phase has %+v, expected %+v", parsed.Phases[1].Traffic, expected)
	}
}

func TestErrorNamesTheField(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedText string }{
		{`"authorship"`, `"author"`, `unknown field "author"`},
		{`"max_in_flight"`, `"max_inflight"`, `unknown field "clients.groups[0].max_inflight"`},
		{`{"release": 1}`, `{"refund": 1}`, `unknown field "phases[1].traffic.operation_mix.refund"`},
		{`"duration_s": 2,`, `"duration_s": 2, "request_fractions": {"bots": 0},`, "request_fractions.bots is not a"},
		{`"duration_s": 2,`, `"duration_s": 2, "request_fractions": {"all": 0.5},`, "phases[1].request_fractions,"},
		{`"max": 5`, `"max": 5, "operation": "refund"`, "pass_criteria[0].operation"},
		{`"name": "all"`, `"name": "all", "credential": "../a"`, "clients.groups[0].credential"},
		{`"zipf_exponent": 0.9`, `"show_zipf_exponent": -1`, "traffic.skew.show_zipf_exponent"},
		{`1e2`, `1e2, "seats_per_row": 101`, "inventory.seats_per_row"},
		{`1e2`, `1e2, "price_level_count": 6, "price_levels_per_section": 2`, "inventory.price_levels_per_section"},
		{`1e2`, `1e2, "customer_limit": 5000`, "inventory.customer_limit"},
		{`1e2`, `1e2, "limit_group_size": 2`, "limit_group_size needs inventory.customer_limit"},
		{`1e2`, `1e2, "catalog": {"show_count": 1}`, "inventory.catalog.sections_per_show"},
		{`"name": "test"`, `"readers": {"customer_lists_per_s": 1}`, "needs an inventory.catalog"},
		{`"name": "test"`, `"cpu_counts": {"replica": 5000}`, "cpu_counts.replica"},
		{`"queue_timeout_ms": 50`, `"call_retry_count": 1`, "clients.call_timeout_ms"},
		{`0.25`, `0.25, "checkout": {"second_show_fraction": 1}`, "second_show_fraction needs"},
		{`0.25`, `0.25, "checkout": {"min_delay_s": 2}`, "traffic.checkout.max_delay_s"},
		{`0.25`, `0.25, "checkout": {"confirm_fraction": 0.6, "release_fraction": 0.6}`, "sum to at most 1"},
		{`0.25`, `0.25, "checkout": {}, "incompressible_events": true`, "excludes traffic.checkout"},
		{`"name": "test"`, `"name": 3`, "name must be a string"},
		{`"name": "test"`, `"profiles": ["soak"]`, `profile "single_machine" is not supported`},
		{`"show_count": 2`, `"show_count": 2.5`, "inventory.show_count must be a non-negative integer"},
		{`"show_count": 2`, `"show_count": "2"`, "inventory.show_count must be a number"},
		{`"replica_count": 4`, `"replica_count": 7`, "replica_count must be between 3 and 6, got 7"},
		{`"replica_count": 4`, `"replica_count": 3`, `faults[0].targets: label "r3"`},
		{`"hold": 0.9`, `"hold": 0.5`, "traffic.operation_mix must sum to 1, got 0.6"},
		{`"2": {`, `"65": {`, "traffic.events_per_request must be between 1 and 64"},
		{`"normal"`, `"slow_reader"`, "clients.groups[0].bytes_per_s"},
		{`"normal"`, `"silent"`, `behavior "silent"`},
		{`"uniform"`, `"burst"`, "phases[1].burst_period_ms"},
		{`"kill"`, `"reboot"`, `faults[0].action "reboot"`},
		{`"kill"`, `"add_member"`, "faults[0].targets must be empty"},
		{`"kill"`, `"join_gateway"`, `label "r3" is not one of j0`},
		{`"kill"`, `"kill", "demote": ["r0"]`, "faults[0].demote needs action"},
		{`"kill"`, `"promote_member", "demote": ["r4"]`, `faults[0].demote: label "r4"`},
		{`"faults": [`, `"faults": [` + strings.Repeat(`{"action": "add_member"},`, 3), "add_member actions must be"},
		{`"kill"`, `"partition"`, "faults[0].sides"},
		{`"stall_ms"`, `"stall"`, `pass_criteria[0].metric "stall"`},
		{`"stall_ms"`, `"catch_up_s"`, "pass_criteria[0] needs a target"},
		{`"phase": "first"`, `"phase": "third"`, `pass_criteria[0].phase "third"`},
		{`"phase": "first"`, `"interval_s": [2, 1]`, "pass_criteria[0].interval_s"},
		{`"max": 5}]`, `"max": 5, "max": 6}]`, "].max appears twice"},
		{`"max": 5}]`, `"max": 5},]`, "invalid JSON on line 19"},
	} {
		_, err := Parse([]byte(strings.Replace(testDocument, test.original, test.replacement, 1)), ProfileSingleMachine)
		if err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%s gave error %v, expected one with %s", test.replacement, err, test.expectedText)
		}
	}
}

func TestWorkloadMayStartWithAByteOrderMark(t *testing.T) {
	if _, err := Parse([]byte("\ufeff"+testDocument), ProfileSingleMachine); err != nil {
		t.Fatal(err)
	}
}

func TestOverridesApplyToEveryPhase(t *testing.T) {
	parsed := mustParse(t, ProfileSingleMachine)
	err := parsed.ApplyOverrides(Overrides{RequestsPerS: new(7.0), PhaseDuration: new(3 * time.Second),
		Seed: new(uint64(0))})
	if err != nil {
		t.Fatal(err)
	}
	if parsed.GetDuration() != 6*time.Second || parsed.GetPeakRate() != 7 || parsed.Seed != 0 ||
		parsed.Clients.Count != 10 {
		t.Errorf("the overridden workload is %+v", parsed)
	}
	if err := parsed.ApplyOverrides(Overrides{ClientCount: new(0)}); err == nil {
		t.Error("0 clients were accepted")
	}
}

func TestEveryGroupGetsAClient(t *testing.T) {
	clients := Clients{Count: 10,
		Groups: []Group{{ClientFraction: 0.001}, {}, {ClientFraction: 0.998}, {ClientFraction: 0.001}}}
	if boundaries := clients.GetGroupBoundaries(); !slices.Equal(boundaries, []int{0, 1, 1, 9, 10}) {
		t.Errorf("the boundaries are %v", boundaries)
	}
}

func TestRandomFaultsAreValidAndRepeatable(t *testing.T) {
	actions := map[Action]bool{}
	for seed := range uint64(40) {
		parsed := mustParse(t, ProfileSingleMachine)
		parsed.ReplicaCount = MinReplicaCount + int(seed%4)
		parsed.Faults = GenerateRandomFaults(seed, parsed.ReplicaCount, int(seed%3), 120)
		if err := parsed.Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if !reflect.DeepEqual(parsed.Faults, GenerateRandomFaults(seed, parsed.ReplicaCount, int(seed%3), 120)) {
			t.Fatalf("seed %d gave two different schedules", seed)
		}
		for _, fault := range parsed.Faults {
			actions[fault.Action] = true
		}
	}
	if len(actions) != 15 {
		t.Errorf("the schedules use only these of the 15 actions: %v", actions)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(testDocument))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data, ProfileSoak); err == nil {
			boundaries := parsed.Clients.GetGroupBoundaries()
			if boundaries[len(boundaries)-1] != parsed.Clients.Count {
				t.Errorf("the boundaries of %d clients are %v", parsed.Clients.Count, boundaries)
			}
		}
	})
}
