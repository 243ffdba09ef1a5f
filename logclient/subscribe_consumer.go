package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// registerConsumer makes the first report of a named consumer to the replicas in statuses. It fails if all
// that answer refuse the name.
func (m *replicaMonitor) registerConsumer(ctx context.Context, statuses map[int]*changestream.Status) (err error) {
	for index, status := range m.fetchStatuses(ctx, func(index int) bool { return statuses[index] != nil }) {
		if status.ConsumerError == "" {
			return nil
		}
		err = fmt.Errorf("%s: %s", m.access.Addresses[index], status.ConsumerError)
	}
	return err
}

// ForgetConsumer makes every replica stop tracking config.ConsumerName, which ends its alerts. Stop the consumer
// first. It fails if a replica does not answer, and may then be repeated. wasTracked is false for an unknown name.
// NAME@CREDENTIAL forgets only the record that status prints so. It needs the admin role.
func ForgetConsumer(ctx context.Context, config SubscribeConfig) (wasTracked bool, err error) {
	name := config.ConsumerName
	config.ConsumerName, _, _ = strings.Cut(name, changestream.CredentialSeparator)
	if err := changestream.CheckConsumerName(config.ConsumerName); err != nil {
		return false, err
	}
	access, err := config.getAccess()
	if err != nil {
		return false, err
	}
	monitor := newReplicaMonitor(access, config.ClusterID)
	for index, address := range access.Addresses {
		existed, deleteErr := monitor.deleteConsumer(ctx, index, name)
		if deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("%s may still track %s: %w", address, name, deleteErr))
		}
		wasTracked = wasTracked || existed
	}
	return wasTracked, err
}

func (m *replicaMonitor) deleteConsumer(ctx context.Context, index int, name string) (existed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.access.RequestTimeout)
	defer cancel()
	status, err := m.fetchStatus(ctx, index)
	if err != nil {
		return false, err
	}
	nodeName := fmt.Sprint("replica-", status.ReplicaIndex)
	target := changestream.FormatTarget(cmp.Or(m.clusterID, status.ClusterID), nodeName)
	body, err := m.sendRequest(ctx, http.MethodDelete, index, changestream.ConsumersPath+url.PathEscape(name),
		[2]string{changestream.TargetHeader, target})
	if err != nil {
		return false, err
	}
	defer body.Close()
	_, err = fmt.Fscan(io.LimitReader(body, maxStatusBodySize), &existed)
	return existed, err
}
