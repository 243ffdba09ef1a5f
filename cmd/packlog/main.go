// Command packlog runs, uses and operates a packlog cluster. This package holds
// only flags and output. Each command has its own file and registers itself.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// Command groups of the help text.
const (
	groupRun     = "run"
	groupUse     = "use"
	groupOperate = "operate"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a command to a group of the root command. Each command
// file calls it from init.
func registerCommand(groupID string, newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, func() *cobra.Command {
		command := newCommand()
		command.GroupID = groupID
		return command
	})
}

// exitCodeError ends the process with a given exit code. The command has
// already printed the reason.
type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "packlog",
		Short: "A replicated, ordered, durable log for ticket reservations",
		Example: "  packlog bench    # run an on-sale on a temporary local cluster\n  packlog dev      # start " +
			"a local cluster with a sample venue",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupUse, Title: "Use a cluster:"},
		&cobra.Group{ID: groupOperate, Title: "Operate a cluster:"},
	)
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	localcluster.RunChildIfRequested()
	worker.RunChildIfRequested()

	// The first signal cancels the command's context; a second one kills the process.
	stoppingSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		stoppingSignals = append(stoppingSignals, syscall.SIGHUP)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), stoppingSignals...)
	context.AfterFunc(ctx, stopSignals)

	err := newRootCommand().ExecuteContext(ctx)
	if exitCode, hasExitCode := errors.AsType[exitCodeError](err); hasExitCode {
		os.Exit(int(exitCode))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "packlog:", err)
		os.Exit(1)
	}
}
