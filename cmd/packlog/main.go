// Command packlog runs, uses and operates a packlog cluster. This package holds
// only flags and output. Each command has its own file and registers itself. The
// operator commands are in internal/node/commands.
package main

import (
	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/tools/bench/worker"
)

// Command groups of the help text.
const (
	groupRun = commands.GroupRun
	groupUse = commands.GroupUse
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

func newRootCommand() *cobra.Command {
	var ownCommands []*cobra.Command
	for _, newCommand := range commandConstructors {
		ownCommands = append(ownCommands, newCommand())
	}
	root := newProgram().NewRootCommand(ownCommands...)
	root.Short = "A replicated, ordered, durable log for ticket reservations"
	root.Example = `  packlog bench    # run an on-sale on a temporary local cluster
  packlog dev      # start a local cluster with a sample venue`
	return root
}

func main() {
	worker.RunChildIfRequested()
	newProgram().Run(newRootCommand())
}
