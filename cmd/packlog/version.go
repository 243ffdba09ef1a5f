package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

func init() { registerCommand(groupOperate, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  packlog version",
		Args:    cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "packlog %s %s %s/%s\n", admin.GetVersion(), runtime.Version(),
				runtime.GOOS, runtime.GOARCH)
		},
	}
}
