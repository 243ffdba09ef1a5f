package commands

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// unrestrictedValue removes a limit or a scope.
const unrestrictedValue = "any"

// policyFlag sets and shows one field of a policy. formatValue returns "" for an unrestricted field.
type policyFlag struct {
	name, usage string
	setValue    func(policy *credentials.Policy, text string) error
	formatValue func(policy *credentials.Policy) string
}

func newPolicyFlag[T any](
	name, usage string, getField func(*credentials.Policy) *T, parse func(string) (T, error), format func(T) string,
) policyFlag {
	setValue := func(policy *credentials.Policy, text string) (err error) {
		var value T
		if text != unrestrictedValue {
			value, err = parse(text)
		}
		if *getField(policy) = value; err != nil {
			return fmt.Errorf("--%s is %q, %w or %q", name, text, err, unrestrictedValue)
		}
		return nil
	}
	return policyFlag{name, usage, setValue, func(p *credentials.Policy) string { return format(*getField(p)) }}
}

func newCountFlag(name, usage string, getField func(*credentials.Policy) *uint32) policyFlag {
	return newPolicyFlag(name, usage, getField, parseCount, formatCount)
}

func newNamesFlag(name, usage string, getField func(*credentials.Policy) *[]string) policyFlag {
	return newPolicyFlag(name, usage, getField, parseNames, func(names []string) string {
		return strings.Join(names, ",")
	})
}

var policyFlags = []policyFlag{
	newCountFlag("weight", "relative `share` of an overloaded cluster, 1 to 10000 (default 100)",
		func(p *credentials.Policy) *uint32 { return &p.Weight }),
	newCountFlag("max-rate", "`number` of events per second and gateway",
		func(p *credentials.Policy) *uint32 { return &p.MaxEventRate }),
	newCountFlag("max-connections", "`number` of client and HTTP connections per node",
		func(p *credentials.Policy) *uint32 { return &p.MaxConnectionCount }),
	newCountFlag("max-sessions", "`number` of sessions in the cluster",
		func(p *credentials.Policy) *uint32 { return &p.MaxSessionCount }),
	newCountFlag("max-keys", "`number` of remembered idempotency keys",
		func(p *credentials.Policy) *uint32 { return &p.MaxKeyCount }),
	newCountFlag("max-held-seats", "`number` of seats that it holds at a time",
		func(p *credentials.Policy) *uint32 { return &p.MaxHeldSeatCount }),
	newCountFlag("max-streams", "`number` of change feed streams per node",
		func(p *credentials.Policy) *uint32 { return &p.MaxStreamCount }),
	newPolicyFlag("reservations",
		"`own` for only those that it creates, as for a kiosk, or any of its channel",
		func(p *credentials.Policy) *bool { return &p.IsOwnerOnly }, parseOwnership, formatOwnership),
	newPolicyFlag("max-hold-time", "longest `duration` of a hold",
		func(p *credentials.Policy) *uint32 { return &p.MaxHoldSeconds }, parseSeconds, formatSeconds),
	newPolicyFlag("shows", "`IDs` of the shows that it may read and change",
		func(p *credentials.Policy) *[]uint32 { return &p.Shows }, parseShows, formatShows),
	newNamesFlag("allocations", "`names` of the allocations in which it may hold seats",
		func(p *credentials.Policy) *[]string { return &p.Allocations }),
	newNamesFlag("operations", "`names` of its writes: hold, confirm, release, extend, refund, transfer",
		func(p *credentials.Policy) *[]string { return &p.Operations }),
	newPolicyFlag("expires", "`time` from which it is refused: 2030-06-01 (UTC), RFC 3339, or a duration from now",
		func(p *credentials.Policy) *time.Time { return &p.ExpiryTime }, parseExpiryTime, formatExpiryTime),
}

func addPolicyFlags(command *cobra.Command) (names []string) {
	for _, flag := range policyFlags {
		command.Flags().String(flag.name, "", flag.usage)
		names = append(names, flag.name)
	}
	return names
}

// applyPolicyFlags sets the fields of policy that the command line names.
func applyPolicyFlags(command *cobra.Command, policy *credentials.Policy) error {
	var failures []error
	for _, flag := range policyFlags {
		if value := command.Flags().Lookup(flag.name); value.Changed {
			failures = append(failures, flag.setValue(policy, value.Value.String()))
		}
	}
	return errors.Join(failures...)
}

// formatPolicy returns a text such as "max-rate=100 shows=1,2".
func formatPolicy(policy *credentials.Policy) string {
	var fields []string
	for _, flag := range policyFlags {
		if value := flag.formatValue(policy); value != "" {
			fields = append(fields, flag.name+"="+value)
		}
	}
	return strings.Join(fields, " ")
}

func parseCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil || count == 0 {
		return 0, fmt.Errorf("expected 1 to %d", math.MaxInt32)
	}
	return uint32(count), nil
}

func formatCount(count uint32) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprint(count)
}

func parseOwnership(text string) (isOwnerOnly bool, err error) {
	if text != "own" {
		return false, errors.New(`expected "own"`)
	}
	return true, nil
}

func formatOwnership(isOwnerOnly bool) string {
	if isOwnerOnly {
		return "own"
	}
	return ""
}

func parseSeconds(text string) (uint32, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration%time.Second != 0 || duration > math.MaxInt32*time.Second {
		return 0, errors.New("expected a duration of whole seconds (90s, 10m)")
	}
	return uint32(duration / time.Second), nil
}

func formatSeconds(seconds uint32) string {
	if seconds == 0 {
		return ""
	}
	return (time.Duration(seconds) * time.Second).String()
}

func parseNames(text string) (names []string, err error) {
	for name := range strings.SplitSeq(text, ",") {
		names = append(names, strings.TrimSpace(name))
	}
	if slices.Contains(names, "") {
		return nil, errors.New("expected names separated by commas")
	}
	return names, nil
}

func parseShows(text string) (shows []uint32, err error) {
	for element := range strings.SplitSeq(text, ",") {
		show, err := strconv.ParseUint(strings.TrimSpace(element), 10, 32)
		if err != nil {
			return nil, errors.New("expected show IDs separated by commas")
		}
		shows = append(shows, uint32(show))
	}
	return shows, nil
}

func formatShows(shows []uint32) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(shows), "[]"), " ", ",")
}

func parseExpiryTime(text string) (time.Time, error) {
	expiryTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		expiryTime, _ = time.Parse(time.DateOnly, text) // The zero time is in the past.
	}
	if duration, err := time.ParseDuration(text); err == nil {
		expiryTime = time.Now().Add(duration)
	}
	if !expiryTime.After(time.Now()) {
		return time.Time{}, errors.New("expected a future date, an RFC 3339 time, a duration")
	}
	return expiryTime.UTC().Truncate(time.Second), nil
}

func formatExpiryTime(expiryTime time.Time) string {
	if expiryTime.IsZero() {
		return ""
	}
	return expiryTime.Format(time.RFC3339)
}
