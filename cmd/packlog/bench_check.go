package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/tools/bench"
)

func newBenchCheckCommand() *cobra.Command {
	var seatTimeout time.Duration
	command := &cobra.Command{
		Use:     "check FILE",
		Short:   "Verify a history that 'packlog bench --history' recorded",
		Example: "  packlog bench --history run.history\n  packlog bench check run.history",
		Long: "Repeats checks 1 to 4 and then searches for a linearization of each seat's events, without\n" +
			"using the order that the cluster reported. The exit status is 1 for a violation, and 2 if\n" +
			"there is none but the search reached the timeout for some seat.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			verdict, err := bench.CheckHistoryFile(command.Context(), arguments[0], seatTimeout)
			if err != nil {
				return err
			}
			output, checks, seats := command.OutOrStdout(), verdict.Checks, verdict.Linearizability
			for _, violation := range checks.Examples {
				fmt.Fprintf(output, "Violation of check %d: %s\n", violation.Check, violation.Message)
			}
			fmt.Fprintf(output, "Checks 1 to 4: %d violations in %d requests\n", checks.GetViolationCount(),
				checks.RequestCount)
			fmt.Fprintf(output, "Linearizability: %d seats, %d illegal, %d undecided\n", seats.SeatCount,
				len(seats.IllegalSeats), seats.UndecidedSeatCount)
			if len(seats.IllegalSeats) > 0 {
				fmt.Fprintln(output, "Illegal seats include", seats.IllegalSeats[:min(len(seats.IllegalSeats), 20)])
			}
			switch {
			case checks.GetViolationCount() > 0 || len(seats.IllegalSeats) > 0:
				return commands.ExitCodeError(1)
			case seats.UndecidedSeatCount > 0:
				return commands.ExitCodeError(2)
			}
			return nil
		},
	}
	command.Flags().DurationVar(&seatTimeout, "seat-timeout", 10*time.Second,
		"longest search for one seat's linearization")
	return command
}
