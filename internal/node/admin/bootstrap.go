package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const bootstrapPath = "/v1/bootstrap"

// ErrRestored means that a replica has a log but no history yet, so the cluster is not new.
var ErrRestored = errors.New("the data directory holds a log, such as a restored one, which needs no bootstrap")

// BootstrapResult is the outcome of Client.Bootstrap.
type BootstrapResult struct {
	HistoryID wire.HistoryID
	// IsNew is false if a replica had this history before the call.
	IsNew bool
}

// Bootstrap waits until every replica runs with an empty data directory, begins their history, and waits
// for its first primary. As soon as a replica reports an earlier history, it returns that and changes nothing.
// It returns ErrEarlierHistory if the replicas are empty, but a trace of a history exists.
func (c *Client) Bootstrap(ctx context.Context) (BootstrapResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var result BootstrapResult
	err := RetryUntilSuccess(ctx, func() error {
		err := c.AttemptBootstrap(ctx, &result)
		if isCredentialError(err) {
			cancel(errors.New("the credential is refused"))
		} else if errors.Is(err, ErrRestored) {
			cancel(ErrRestored)
		} else if errors.Is(err, ErrEarlierHistory) {
			cancel(err)
		}
		return err
	})
	if cause := context.Cause(ctx); errors.Is(cause, ErrEarlierHistory) {
		return result, cause
	}
	if err != nil {
		return result, fmt.Errorf("wait for every replica to accept the bootstrap: %w", err)
	}
	if result.IsNew {
		if _, err := c.WaitForPrimary(ctx); err != nil {
			return result, fmt.Errorf("history %s has begun, but it does not serve yet: %w", result.HistoryID, err)
		}
	}
	return result, nil
}

// AttemptBootstrap is one step of Bootstrap, which updates result. It returns nil once a replica has synced a history.
// knownTraces describes traces of an earlier history that the caller has found.
func (c *Client) AttemptBootstrap(ctx context.Context, result *BootstrapResult, knownTraces ...string) (err error) {
	result.HistoryID, err = c.findHistoryID(ctx)
	if err != nil || !result.HistoryID.IsZero() {
		return err
	}
	traces, err := c.findHistoryTraces(ctx)
	if err != nil {
		return err
	}
	if refusal := checkHistoryTraces(append(traces, knownTraces...)); refusal != nil {
		// A concurrent bootstrap may have created these traces, so look for its HistoryID again.
		result.HistoryID, err = c.findHistoryID(ctx)
		if err != nil || !result.HistoryID.IsZero() {
			return err
		}
		return refusal
	}
	membership := c.cluster.GetMembership()
	firstVoter := config.NewReplicaID(membership.GetID(membership.GetPrimary(0)))
	if err := c.Call(ctx, firstVoter, http.MethodPost, bootstrapPath, nil); err != nil {
		return err
	}
	result.IsNew = true
	return fmt.Errorf("%s has not synced the new history", firstVoter)
}

func (h *Handler) addBootstrapRoutes(replica ReplicaControl) {
	h.AddRoute("GET "+bootstrapPath, credentials.Role.IsPrivileged, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, replica.FindHistoryTraces())
	})
	h.addOperation(bootstrapPath, func(context.Context) error {
		// The replica does not rely on the caller to have run checkHistoryTraces.
		refusal := checkHistoryTraces(replica.FindHistoryTraces())
		if refusal != nil && h.options.GetStatus().Replica.HistoryID.IsZero() {
			return refusal
		}
		return replica.Bootstrap()
	})
}

// findHistoryID returns the history of any replica that has one. It returns zero without an error only
// if every replica answers that it has none.
func (c *Client) findHistoryID(ctx context.Context) (wire.HistoryID, error) {
	var failures error
	for index := range c.cluster.IterateReplicas {
		status, err := c.GetStatus(ctx, config.NewReplicaID(index))
		switch {
		case err != nil:
			failures = errors.Join(failures, err)
		case status.Replica == nil:
			failures = errors.Join(failures, fmt.Errorf("replica-%d reports no replica status", index))
		case !status.Replica.HistoryID.IsZero():
			return status.Replica.HistoryID, nil
		case status.Replica.HeadOp > 0:
			failures = errors.Join(failures, fmt.Errorf("replica-%d: %w", index, ErrRestored))
		}
	}
	return wire.HistoryID{}, failures
}

// explainHistoryProblem says why replicas without a common history do not serve, or returns "".
func (s *ClusterStatus) explainHistoryProblem() string {
	var historyIDs []wire.HistoryID
	answerCount, emptyCount, hasRestoredLog := 0, 0, false
	for _, report := range s.Replicas {
		if report.Status == nil {
			continue
		}
		answerCount++
		if report.Status.Replica.NeedsBootstrap {
			emptyCount++
		}
		hasRestoredLog = hasRestoredLog || !report.Status.Replica.IsVerified && report.Status.Replica.HeadOp > 0
		if id := report.Status.Replica.HistoryID; !id.IsZero() && !slices.Contains(historyIDs, id) {
			historyIDs = append(historyIDs, id)
		}
	}
	switch {
	case emptyCount > 0 && emptyCount == answerCount:
		return "The cluster waits for 'packlog bootstrap': every running replica has an empty data directory. " +
			"Run it only if the cluster is new. If it had data, " +
			"stop the replicas, mount the volumes or correct data_directory, and start them."
	case len(historyIDs) > 1:
		return fmt.Sprintf("The replicas have %d different histories and refuse each other. The reasons follow.",
			len(historyIDs))
	case len(historyIDs) == 0 && hasRestoredLog && answerCount == len(s.Replicas):
		return "The replicas have not agreed on a history. The reasons follow."
	default:
		return ""
	}
}
