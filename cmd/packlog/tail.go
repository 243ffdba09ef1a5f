package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/logclient"
)

func init() { registerCommand(groupUse, newTailCommand) }

const exitCodeNotRetained commands.ExitCodeError = 2

type tailFlags struct {
	// nextOffset follows the last batch that printChanges has formatted.
	nextOffset logclient.Offset
	feedFlags
	archiveFlags
	from, after                  string
	consumerName, forgottenName  string
	follows, allowsStale         bool
	listsLost, excludesOldDisks  bool
	excludesUnrecordedPromotions bool
	firstLostHistory             string
	encoding                     eventjson.Encoding
	filterQuery                  url.Values
	filter                       logclient.ChangeFilter
}

func newTailCommand() *cobra.Command {
	flags := tailFlags{filterQuery: url.Values{}}
	command := &cobra.Command{
		Use:   "tail",
		Short: "Print committed changes, or an event log's events, as JSON Lines",
		Long: `Print committed changes in log order, one JSON object per line: every seat that
is held, sold, released, refunded, transferred or expired, and every
administrative change. For an event log it prints every event. Offsets are the
same on every replica, and the command continues across a failover with no gap
and no duplicate.

With --consumer the replicas track the offset under that name, also after the
command has ended, and "packlog status" and the alerts show its lag.

The exit status is 2 if the first change or the offset is no longer retained, or
a snapshot cannot be finished. Use --from oldest for the changes that remain, or
--from snapshot, which first lists every held and sold seat.`,
		Example: `  packlog tail
  packlog tail --from latest --follow
  packlog tail --after 5f3a9c01-1042-7 --follow --consumer billing
  packlog tail --from snapshot | jq -c 'select(.state == "sold")'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := flags.runTail(command)
			switch {
			case errors.Is(err, logclient.ErrOffsetNotRetained) || errors.Is(err, logclient.ErrSnapshotInterrupted) ||
				errors.Is(err, storage.ErrNotRetained):
				command.PrintErrln("packlog:", err)
				return exitCodeNotRetained
			// An io.EOF in the error of --lost is that of a closed connection.
			case errors.Is(err, io.EOF) && !flags.listsLost || flags.follows && command.Context().Err() != nil:
				return nil
			}
			return err
		},
	}
	flags.addFeedFlags(command)
	command.Flags().StringVar(&flags.from, "from", "first",
		"`start`: first, oldest (which accepts that earlier changes are gone), latest, snapshot, or an offset")
	command.Flags().StringVar(&flags.after, "after", "", "resume after the change with this `offset`")
	command.MarkFlagsMutuallyExclusive("from", "after")
	command.Flags().BoolVarP(&flags.follows, "follow", "f", false, "wait for new changes instead of exiting at the end")
	command.Flags().StringVar((*string)(&flags.encoding), "encoding", "",
		"`form` of an event log's events: text (the default; base64 if binary), hex, base64, or raw without JSON")
	for name, usage := range map[string]string{
		"show":      "print only the changes of the shows with these `IDs`, such as 1,2",
		"operation": "print only the changes of these `operations`, such as confirm,refund",
		"partition": "print only the seats of one partition, as `INDEX/COUNT`, and all administrative changes",
	} {
		command.Flags().Func(name, usage, func(text string) error {
			flags.filterQuery.Add(name, text)
			return nil
		})
	}
	command.Flags().BoolVar(&flags.allowsStale, "allow-stale", false,
		"accept the start and the end that the reachable replicas know")
	command.Flags().StringVar(&flags.consumerName, "consumer", "", "report the offset and the lag under this `name`")
	command.Flags().StringVar(&flags.forgottenName, "forget", "",
		"stop tracking the consumer with this `name`, and exit")
	flags.addArchiveFlags(command)
	for _, name := range []string{"from", "after", "follow", "consumer"} {
		command.MarkFlagsMutuallyExclusive("forget", name)
	}
	command.Flags().BoolVar(&flags.listsLost, "lost", false,
		"print the changes that packlog recover has given up, from the replicas that still have them")
	command.Flags().StringVar(&flags.firstLostHistory, "since-history", "",
		"with --lost, omit the histories before the one whose `ID` starts with this")
	command.Flags().BoolVar(&flags.excludesOldDisks, "no-old-disk", false,
		"with --lost, confirm that no rebooted disk is an old copy or has lost a synced write")
	command.Flags().BoolVar(&flags.excludesUnrecordedPromotions, "no-unrecorded-promotion", false,
		"with --lost, confirm that every promotion of a region ran beside this cluster file's record")
	for _, name := range []string{"from", "after", "follow", "consumer", "forget", "archive", "admin-addresses"} {
		command.MarkFlagsMutuallyExclusive("lost", name)
	}
	commands.RejectAmbiguousFlags(command)
	return command
}

func (f *tailFlags) runTail(command *cobra.Command) (err error) {
	ctx, output := command.Context(), command.OutOrStdout()
	config := logclient.SubscribeConfig{
		StopsAtEnd: !f.follows, AllowsStaleEnd: f.allowsStale, ConsumerName: f.consumerName,
	}
	if err := config.SetStart(f.from, f.after); err != nil {
		return fmt.Errorf("--%w", err)
	}
	if f.filter, err = client.ParseChangeFilter(f.filterQuery); err != nil {
		return fmt.Errorf("--%w", err)
	}
	config.Filter = f.filter
	switch {
	case f.encoding != "" && f.encoding != encodingRaw && !f.encoding.IsValid():
		return fmt.Errorf("--encoding is %q, expected text, hex, base64 or raw", f.encoding)
	case f.firstLostHistory != "" && !f.listsLost:
		return errors.New("--since-history needs --lost")
	case f.excludesOldDisks && !f.listsLost:
		return errors.New("--no-old-disk needs --lost")
	case f.excludesUnrecordedPromotions && !f.listsLost:
		return errors.New("--no-unrecorded-promotion needs --lost")
	case len(f.archiveDirectories) > 0 &&
		(config.Start == logclient.StartLatest || config.Start == logclient.StartSnapshot):
		return fmt.Errorf("--from is %s, expected first, oldest or an offset with --archive", f.from)
	case len(f.archiveDirectories) > 0:
		f.requiresFirstOp = config.Start == logclient.StartFirst && config.From == (logclient.Offset{})
		return f.printArchivedChanges(command, config.From)
	case !f.stop.IsZero() || !f.expectedEnd.IsZero() || f.trustsClusterFile:
		return errors.New("--to-op, --expect-through and --trust-cluster-file need --archive")
	}
	if err := f.setAccess(ctx, &config); err != nil {
		return err
	}
	if command.Flags().Changed("forget") {
		return forgetConsumer(command, config, f.forgottenName)
	}
	if f.listsLost {
		return f.printLostChanges(command, config)
	}
	if config.Application == "" {
		config.Application, err = logclient.FetchApplication(ctx, config)
		if err != nil {
			return fmt.Errorf("subscribe: %w", err)
		}
	}
	return f.printChanges(ctx, config, output)
}

func forgetConsumer(command *cobra.Command, config logclient.SubscribeConfig, name string) error {
	config.ConsumerName = name
	wasTracked, err := logclient.ForgetConsumer(command.Context(), config)
	switch {
	case err != nil:
		return err
	case !wasTracked:
		return fmt.Errorf("no replica tracks a consumer named %q", name)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The replicas no longer track consumer %s.\n", name)
	return err
}
