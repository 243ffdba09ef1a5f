package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// registrySyncTimeout bounds the wait for the first answer of a node.
const registrySyncTimeout = 2 * time.Second

const trustFilesNotice = "The files in clients/ and servers.crt now refuse every revoked certificate. " +
	"Copy them to their holders, and authority.crt to the browsers and proxies that have it. " +
	"Delete its earlier import from their certificate stores."

var (
	errNoNodeReached = errors.New("no node has answered, so the change is only in this machine's files; " +
		"once a node is reachable, run 'packlog credentials sync'")
	errNotRefreshed = errors.New("the revoked certificates of clients/ or servers.crt may be outdated")
	errNotStored    = errors.New("it enforces the registry, but cannot store it; set PACKLOG_RECORD_DIRECTORY")
)

// editRegistry fetches the changes of other operators, calls edit unless it is nil, and sends the result to every node.
// It returns errNoNodeReached only if all else has succeeded.
func editRegistry(
	ctx context.Context, output io.Writer, cluster *config.Cluster, edit func(*credentials.Editor) error,
) error {
	return editRegistryWithOutputs(ctx, output, output, cluster, edit)
}

// editRegistryWithOutputs writes the state of the nodes to nodeOutput, and all else to output.
func editRegistryWithOutputs(
	ctx context.Context, output, nodeOutput io.Writer, cluster *config.Cluster, edit func(*credentials.Editor) error,
) (err error) {
	editor, err := credentials.OpenEditor(cluster.CredentialsDirectory)
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := editor.Close(); closeErr != nil {
			err = closeErr
		}
	}()
	credential, err := editor.NewClient()
	if err != nil {
		return err
	}
	adminClient, ids := admin.NewClient(cluster, credential), cluster.GetNodeIDs()
	defer adminClient.Close()
	syncNode := func(id config.NodeID, exchange credentials.ExchangeFunc) error {
		storeError, err := editor.SyncWith(id.String(), exchange)
		if err == nil && storeError != "" {
			return fmt.Errorf("%s: %w: %s", id, errNotStored, storeError)
		}
		return err
	}
	if edit != nil {
		adminClient.SyncWithResponsiveNodes(ctx, ids, registrySyncTimeout, syncNode)
		if err := edit(editor); err != nil {
			return err
		}
	}
	failures := adminClient.SyncWithNodes(ctx, ids, registrySyncTimeout, syncNode)
	var currentReplicaIDs []config.NodeID
	for index, id := range ids {
		if id.Kind == config.KindReplica && (failures[index] == nil || errors.Is(failures[index], errNotStored)) {
			currentReplicaIDs = append(currentReplicaIDs, id)
		}
	}
	gatewayClient, gatewayIDs := adminClient.DiscoverGateways(ctx, currentReplicaIDs, registrySyncTimeout)
	failures = append(failures, gatewayClient.SyncWithNodes(ctx, gatewayIDs, registrySyncTimeout, syncNode)...)
	if names := editor.ListNamesWithSharedID(); len(names) > 0 {
		fmt.Fprintf(output, "Warning: nodes refuse the credentials %v, because each has the ID of another. "+
			"Revoke one of each pair, and add it again.\n", names)
	}
	syncErr := reportSync(nodeOutput, slices.Concat(ids, gatewayIDs), failures)
	if edit != nil && !editor.HasOutdatedTrustFiles() {
		return syncErr
	}
	hasChangedClients, err := editor.RefreshTrustFiles()
	if hasChangedClients {
		fmt.Fprintln(output, trustFilesNotice)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRefreshed, err)
	}
	unlistedIDs, err := credentials.FindUnlistedServers(cluster.CredentialsDirectory, slices.Concat(ids, gatewayIDs))
	if len(unlistedIDs) > 0 {
		fmt.Fprintf(nodeOutput, "Warning: servers.crt lacks %v. Before you copy it, run 'packlog credentials sync' "+
			"while each runs with a valid certificate.\n", unlistedIDs)
	}
	return cmp.Or(err, syncErr)
}

// reportSync prints failures, which has one element for each of ids.
func reportSync(output io.Writer, ids []config.NodeID, failures []error) error {
	var currentCount int
	for index, id := range ids {
		switch err := failures[index]; {
		case err == nil:
			currentCount++
		case errors.Is(err, errNotStored):
			currentCount++
			fmt.Fprintf(output, "  %v\n", err)
		default:
			fmt.Fprintf(output, "  %s gets the registry once it reaches a replica that has it (%v).\n", id, err)
		}
	}
	if currentCount == 0 {
		return errNoNodeReached
	}
	fmt.Fprintf(output, "The registry is in effect on %d of %d nodes.\n", currentCount, len(failures))
	return nil
}

// tolerateStoppedCluster prints errNoNodeReached instead of returning it.
func tolerateStoppedCluster(output io.Writer, err error) error {
	if errors.Is(err, errNoNodeReached) {
		fmt.Fprintf(output, "Note: %v.\n", err)
		return nil
	}
	return err
}

// fetchRevocations precedes a command that writes certificates or client credentials. That command must work without a
// node, whose certificate may have expired.
func fetchRevocations(ctx context.Context, output io.Writer, cluster *config.Cluster) error {
	err := editRegistryWithOutputs(ctx, output, io.Discard, cluster, nil)
	if errors.Is(err, errNotRefreshed) { // One damaged file must not let a certificate expire.
		fmt.Fprintf(output, "Warning: %v.\n", err)
		return nil
	}
	if errors.Is(err, errNoNodeReached) {
		fmt.Fprintln(output, "Note: no node has answered. If another machine has authority.key too, run "+
			"'packlog credentials sync' before you copy the files in clients/ or servers.crt.")
		return nil
	}
	return err
}
