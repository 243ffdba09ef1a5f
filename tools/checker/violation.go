package checker

import (
	"fmt"

	"github.com/palomar-seats/packlog/tools/checker/history"
)

// Check is the number of a correctness check, as in docs/reference/benchmark.md.
type Check int

// The checks.
const (
	// CheckResults: each reply has one result per event of its own request, in order; invalid
	// events are rejected, and valid ones get no validation error.
	CheckResults Check = iota + 1
	// CheckAtMostOnce: each request is applied at most once, whole or not at all, in its session's
	// send order, and all replies to it are identical.
	CheckAtMostOnce
	// CheckSeatState: the seat state equals the acknowledged writes plus a subset of the writes with
	// unknown outcome, and no seat has two owners.
	CheckSeatState
	// CheckRealTime: a request observes every request that was acknowledged before it was sent.
	CheckRealTime
	// CheckReplicas: all replicas have the same state hash at the same op, and none exited without
	// an injected fault. It needs the cluster, so the benchmark's coordinator runs it.
	CheckReplicas
	// CheckFeed: each consumer receives exactly the changes of the applied writes, once and in order.
	CheckFeed
	// CheckRestore: a restore from the archive reaches the replicas' state. The coordinator runs it.
	CheckRestore

	// CheckCount is the number of checks.
	CheckCount = int(CheckRestore)
)

// GetDescription returns a short statement of what the check verifies.
func (check Check) GetDescription() string {
	return [...]string{
		CheckResults:    "each reply matches its own request",
		CheckAtMostOnce: "at most once, whole, in session order",
		CheckSeatState:  "seat state equals the acknowledged writes",
		CheckRealTime:   "lookups reflect acknowledged writes",
		CheckReplicas:   "replicas agree and none exited",
		CheckFeed:       "consumers receive every change once, in order",
		CheckRestore:    "the archive restores the same state",
	}[check]
}

// maxExampleCount bounds the violations per check that keep their message.
const maxExampleCount = 10

// Violation is one failure of a check.
type Violation struct {
	Check   Check  `json:"check"`
	Message string `json:"message"`
}

// Result is the outcome of the checks.
type Result struct {
	// ViolationCounts has the count of check N at index N-1.
	ViolationCounts [CheckCount]int `json:"violation_counts"`
	// Examples holds the first violations of each check.
	Examples []Violation `json:"examples,omitempty"`

	RequestCount        int `json:"checked_request_count"`
	EventCount          int `json:"checked_event_count"`
	ChangeCount         int `json:"checked_change_count"`
	UnknownOutcomeCount int `json:"unknown_outcome_count"`
	// UnexplainedEventCount counts the executed events that history.Shape.HasHTTPClients has permitted.
	UnexplainedEventCount int `json:"unexplained_event_count,omitzero"`
	// RepeatedReplyCount is the number of second replies that were compared with the first.
	RepeatedReplyCount int `json:"compared_reply_count"`
	// SearchCount counts the best available holds that were compared with the model's search. UndecidedSearchCount
	// counts those in a section with a write of unknown outcome, of which only the taken seats were checked.
	SearchCount          int `json:"checked_search_count,omitzero"`
	UndecidedSearchCount int `json:"undecided_search_count,omitzero"`
	// AvailabilityCount and UndecidedAvailabilityCount are the same for availability lookups.
	AvailabilityCount          int `json:"checked_availability_count,omitzero"`
	UndecidedAvailabilityCount int `json:"undecided_availability_count,omitzero"`
	// RedeliveryCount counts the redelivered requests, and LimitRejectionCount the holds above a customer limit.
	RedeliveryCount     int `json:"checked_redelivery_count,omitzero"`
	LimitRejectionCount int `json:"customer_limit_rejection_count,omitzero"`
	SeatMapCount        int `json:"checked_seat_map_count,omitzero"`
	ShowReadCount       int `json:"checked_show_read_count,omitzero"`
	CustomerListCount   int `json:"checked_customer_list_count,omitzero"`
	CatalogSeatCount    int `json:"checked_catalog_seat_count,omitzero"`
	// SecondHoldCount counts the holds that add another show to an order.
	SecondHoldCount int `json:"checked_second_hold_count,omitzero"`
	// RepetitionCount counts the events of retries that found their earlier attempt applied.
	RepetitionCount int `json:"checked_repetition_count,omitzero"`
	// LateEventCount counts the confirms and releases that found their hold expired.
	LateEventCount int `json:"late_event_count,omitzero"`
}

// AddViolation counts one violation of check.
func (result *Result) AddViolation(check Check, format string, arguments ...any) {
	result.ViolationCounts[check-1]++
	if result.ViolationCounts[check-1] <= maxExampleCount {
		result.Examples = append(result.Examples, Violation{check, fmt.Sprintf(format, arguments...)})
	}
}

// GetViolationCount returns the number of violations of all checks.
func (result *Result) GetViolationCount() int {
	total := 0
	for _, count := range result.ViolationCounts {
		total += count
	}
	return total
}

func describeRequest(request *history.Request) string {
	sender := fmt.Sprintf("request %d of client %d", request.Ordinal, request.Client)
	switch request.Client {
	case history.ClientSetup:
		sender = "setup request"
	case history.ClientFinalRead:
		sender = "final read"
	}
	operation := request.Operation.String()
	if request.Operation == history.OperationAppend {
		operation = "append"
	}
	return fmt.Sprintf("%s (%v, position %d, sent at %v, completed at %v)",
		sender, operation, request.Position, request.Sent, request.Completed)
}
