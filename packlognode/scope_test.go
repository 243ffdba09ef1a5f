package packlognode_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlognode"
)

// amountChecker takes Scope.Shows for the amounts that a credential may add.
type amountChecker struct{}

func (amountChecker) ValidateScope(*packlog.Scope) error { return nil }

func (amountChecker) CheckEvents(scope *packlog.Scope, events []byte) error {
	if !slices.Contains(scope.Shows, uint32(events[0])) {
		return fmt.Errorf("amount %d is not one of its shows", events[0])
	}
	return nil
}

func (f *fixture) authenticateCaller(node packlog.Node, name string) (packlog.Caller, error) {
	client, err := credentials.LoadClient(credentials.GetClientPath(f.cluster.CredentialsDirectory, name))
	require.NoError(f.t, err)
	return node.Authenticate(&http.Request{Header: http.Header{"Authorization": {"Bearer " + client.Token}}})
}

// The context of each submission is unrelated to an HTTP request.
func TestSubmitEnforcesTheCallersCredential(t *testing.T) {
	t.Parallel()
	application, nodes := newApplication(sumMachine{}), make(chan packlog.Node, 4)
	application.Admission.Scopes = amountChecker{}
	collectNodes(application, nodes)
	f := newFixture(t, application)
	_, err := f.runCommand("credentials", "add", "tenant", "--shows", "1", "--reservations", "any")
	require.NoError(t, err)
	_, err = f.runCommand("credentials", "add", "reader", "--shows", "1", "--role", "consumer")
	require.NoError(t, err)
	for _, flag := range []string{"--max-held-seats=2", "--reservations=own"} {
		_, err = f.runCommand("credentials", "set", "tenant", flag)
		requireErrorText(t, err, "cannot enforce")
	}
	client, node := f.bootstrapAndConnect(), <-nodes
	caller, err := f.authenticateCaller(node, "tenant")
	require.NoError(t, err)
	requireEqual(t, "the scope's shows", fmt.Sprint(caller.Credential.GetScope().Shows), "[1]")
	submitRequest := func(request packlog.Request, amount uint8) error {
		request.Caller, request.Events = caller, (&logclient.Event{amount})[:]
		_, err := node.Submit(t.Context(), request)
		return err
	}
	for _, request := range []packlog.Request{{}, {IdempotencyKey: "key"}, {IsQuery: true}} {
		if err := submitRequest(request, 2); !errors.Is(err, packlog.ErrForbidden) {
			t.Errorf("request %+v outside the scope has error %v, expected ErrForbidden", request, err)
		}
	}
	waitUntil(t, "the node accepts a request", func() bool {
		return submitRequest(packlog.Request{IdempotencyKey: "key"}, 1) == nil
	})
	access, err := packlognode.LoadAccess(application, f.configPath,
		credentials.GetClientPath(f.cluster.CredentialsDirectory, "tenant"))
	require.NoError(t, err)
	tenant, err := logclient.Connect(t.Context(), access.Client)
	require.NoError(t, err)
	_, err = tenant.Submit(t.Context(), logclient.Event{2})
	require.ErrorIs(t, err, logclient.ErrForbidden, "amount 2")
	require.NoError(t, tenant.Close())
	requireEqual(t, "the sum", f.submitAmount(client, 0)[sumOffset], 1)

	reader, err := f.authenticateCaller(node, "reader")
	require.NoError(t, err)
	requireEqual(t, "CanReadLog of a consumer with shows", reader.CanReadLog, false)

	_, err = f.runCommand("credentials", "revoke", "tenant")
	require.NoError(t, err)
	waitUntil(t, "the node refuses the revoked caller", func() bool {
		err := submitRequest(packlog.Request{}, 1)
		return err != nil && errors.Is(err, logclient.ErrNotApplied)
	})
}
