// Package commands has the command line that runs and operates a cluster of any application. It holds only flags
// and output.
package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// Command groups of the help text.
const (
	GroupRun     = "run"
	GroupUse     = "use"
	GroupOperate = "operate"
)

// ExitCodeError ends the process with a given exit code. The command has
// already printed the reason.
type ExitCodeError int

func (e ExitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Program describes one executable.
type Program struct {
	Name string
	// Applications are those that it can run. The first is the default of a new cluster.
	Applications []*packlog.Application
	// PrepareDevCluster, if set, runs once the cluster of the dev command serves. It returns a sentence about its
	// state, and commands to try without the program's name.
	PrepareDevCluster func(context.Context, *localcluster.Cluster) (state string, suggestions []string, err error)
}

// NewRootCommand returns the root of the operator commands and of furtherCommands, whose default group is GroupUse.
func (p *Program) NewRootCommand(furtherCommands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{Use: p.Name, SilenceUsage: true, SilenceErrors: true}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	addGroup := func(id, title string, members ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, command := range members {
			command.GroupID = cmp.Or(command.GroupID, id)
			p.replaceNameInHelp(command)
			if id != GroupUse { // furtherCommands have their own rules.
				RejectAmbiguousFlags(command)
			}
			root.AddCommand(command)
		}
	}
	addGroup(GroupRun, "Run a cluster:",
		p.newDevCommand(), p.newInitCommand(), p.newReplicaCommand(), p.newGatewayCommand(), newBootstrapCommand())
	if len(furtherCommands) > 0 {
		addGroup(GroupUse, "Use a cluster:", furtherCommands...)
	}
	addGroup(GroupOperate, "Operate a cluster:",
		p.newStatusCommand(), p.newBackupCommand(), p.newRestoreCommand(), p.newVerifyCommand(),
		newPruneArchiveCommand(), p.newCredentialsCommand(), newTransferPrimaryCommand(), newRecoverCommand(),
		NewMemberCommand(), newTrustStateCommand(), newArchiveCommand(), newCorrectTimeCommand(),
		newRaiseLimitCommand(), newVersionCommand())
	return root
}

// invocationPattern matches the program's name where a text suggests a command.
var invocationPattern = regexp.MustCompile(`(?m)(^ +|'|run |waits for )packlog `)

// replaceName makes the commands that text suggests those of this program.
func (p *Program) replaceName(text string) string {
	text = invocationPattern.ReplaceAllString(text, "${1}"+p.Name+" ")
	return strings.ReplaceAll(text, p.Name+" tail --forget", "packlog tail --forget") // Only packlog has tail.
}

func (p *Program) replaceNameInHelp(command *cobra.Command) {
	command.Long, command.Example = p.replaceName(command.Long), p.replaceName(command.Example)
	for _, child := range command.Commands() {
		p.replaceNameInHelp(child)
	}
}

// addApplicationFlag adds --application if the program has a choice, and returns the address of its value.
func (p *Program) addApplicationFlag(command *cobra.Command) *string {
	if len(p.Applications) == 1 {
		return &p.Applications[0].Name
	}
	return command.Flags().String("application", p.Applications[0].Name,
		"`name` of what a new cluster runs: "+server.ListApplicationNames(p.Applications))
}

// Run is the main function of the program. It tunes the Go runtime for event loops and handles signals. It exits
// unless the command succeeds.
func (p *Program) Run(root *cobra.Command) {
	eventloop.ClaimProcessors()
	localcluster.RunChildIfRequested(p.Applications...)

	// The first signal cancels the command's context; a second one kills the process.
	stoppingSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		stoppingSignals = append(stoppingSignals, syscall.SIGHUP)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), stoppingSignals...)
	context.AfterFunc(ctx, stopSignals)

	err := root.ExecuteContext(ctx)
	if exitCode, hasExitCode := errors.AsType[ExitCodeError](err); hasExitCode {
		os.Exit(int(exitCode))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, p.Name+":", p.replaceName(err.Error()))
		os.Exit(1)
	}
}
