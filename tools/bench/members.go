package bench

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// joinGateways returns once the gateways serve.
func (injector *faultInjector) joinGateways(ctx context.Context, ids []config.NodeID) error {
	local := injector.run.cluster.local
	if err := local.StartSpares(ids...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	return local.WaitUntilReady(ctx, ids...)
}

// changeMembers takes the operator's steps of docs/guide/members.md. All nodes share the cluster file.
func (injector *faultInjector) changeMembers(
	ctx context.Context, fault workload.Fault, ids []config.NodeID,
) (nodeNames []string, err error) {
	local, nodeNames := injector.run.cluster.local, getNodeNames(ids)
	runCommand := func(name string, arguments ...string) error {
		command := commands.NewMemberCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		command.SetOut(io.Discard)
		command.SetArgs(slices.Concat([]string{name, "--config", local.ConfigPath, "--credential",
			injector.run.cluster.credentialPath, "--timeout", agreementTimeout.String()}, arguments))
		return command.ExecuteContext(ctx)
	}
	switch fault.Action {
	case workload.ActionAddMember:
		id, err := local.AppendSpareReplica()
		if err == nil {
			err = runCommand("add")
		}
		if err == nil {
			err = local.StartSpares(id)
		}
		return []string{id.String()}, err
	case workload.ActionPromoteMember:
		demotedNames := getNodeNames(injector.resolveTargets(fault.Demote))
		return slices.Concat(nodeNames, demotedNames),
			runCommand("promote", slices.Concat(nodeNames, []string{"--demote=" + strings.Join(demotedNames, ",")})...)
	default:
		return nodeNames, local.RemoveReplicas(func() error { return runCommand("remove", nodeNames...) }, ids...)
	}
}
