package commands

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  packlog version",
		Args:    cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "packlog %s (%s %s %s %s/%s)\n", admin.Release, command.Root().Name(),
				admin.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
