package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/ticketing/seatimport"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newImportCommand) }

const importProgressInterval = 500 * time.Millisecond

// importFlags holds the flags of the import command.
type importFlags struct {
	userFlags
	show         seatFlags // Only the show ID and its limits are used.
	parseOptions seatimport.ParseOptions
	isDryRun     bool
	isPaused     bool
	unblocks     bool
	overwrites   bool
}

func newImportCommand() *cobra.Command {
	flags := importFlags{parseOptions: seatimport.ParseOptions{Headers: map[string]string{}}}
	command := &cobra.Command{
		Use: "import FILE", Short: "Load a CSV manifest of seats, seat ranges and pools into a show (admin role)",
		Long: `Load a CSV manifest into a show, and create the show if it does not exist.
FILE (- for standard input) has the columns section,row,seat or
section,row,first_seat,last_seat or section,capacity.

Repeating an import is safe: it adds what is missing, and keeps held and sold seats.
Where a pool's capacity, a class or a ranking differs from the file, it keeps the
show's value, names the conflict and exits with 2, unless --overwrite is set.
The limits and --paused apply to an existing show too. A new show opens once it is
complete; after an interrupted import it stays paused.` + exitCodeHelp,
		Example: "  packlog import venue.csv --dry-run\n  packlog import venue.csv --show 2 --customer-limit 8 " +
			"--paused",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return reportRequestError(command, flags.runImport(command, arguments[0]))
		},
	}
	command.Flags().SortFlags = false
	flags.show.addShowFlag(command)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false,
		"check the file and print its sections; with --show, also its conflicts with that show")
	command.Flags().BoolVar(&flags.isPaused, "paused", false, "reject holds until 'packlog sale open'")
	command.Flags().BoolVar(&flags.unblocks, "unblock", false, "put blocked seats on sale if their line has blocked=no")
	command.Flags().BoolVar(&flags.overwrites, "overwrite", false,
		"replace the capacities of pools, the classes and the rankings that differ from the file")
	addLimitFlags(command, &flags.show.event)
	command.Flags().Func("column", "read a column from another header, as `column=header`; repeatable",
		flags.addColumns)
	command.Flags().BoolVar(&flags.parseOptions.HasLiteralLabels, "literal-labels", false,
		"accept labels that look like ranges, dates, sums or other spellings, such as the seat 1-10")
	command.Flags().Uint32Var(&flags.parseOptions.MaxOddEvenNumber, "odd-even-up-to", 0,
		"seats up to this `number` have odd numbers on one side of their row, and even ones on the other")
	command.Flags().StringVar(&flags.parseOptions.Encoding, "encoding", "",
		"`name` of the file's encoding, such as windows-1252 (default: UTF-8)")
	flags.addFlags(command)
	commands.RejectAmbiguousFlags(command)
	return command
}

// addColumns adds the assignments of one --column flag, which commas may separate.
func (f *importFlags) addColumns(text string) error {
	assignments := []string{text}
	if strings.Count(text, "=") > 1 {
		assignments = strings.Split(text, ",")
	}
	for _, assignment := range assignments {
		name, header, hasHeader := strings.Cut(assignment, "=")
		name = strings.ToLower(strings.TrimSpace(name))
		if _, isRepeated := f.parseOptions.Headers[name]; isRepeated || !hasHeader {
			return errors.New("expected column=header, once per column")
		}
		f.parseOptions.Headers[name] = header
	}
	return nil
}

func (f *importFlags) runImport(command *cobra.Command, path string) error {
	if !f.isDryRun && f.show.event.Show == nil {
		return errors.New("--show is required, unless --dry-run is set")
	}
	parsed, err := f.readManifest(command, path)
	if err != nil {
		return err
	}
	if len(parsed.IgnoredColumns) > 0 {
		command.PrintErrf("ignored columns: %s\n", quoteUnprintable(strings.Join(parsed.IgnoredColumns, ", ")))
	}
	if lines := parsed.InferredAisleLines; len(lines) > 0 {
		command.PrintErrf("jumps in seat names that are read as aisles: %d, the first on line %d "+
			"(aisle_before=no overrides)\n", len(lines), lines[0])
	}
	output := userSession{command: command, isJSON: f.isJSON}
	if f.isDryRun {
		return f.printDryRun(output, parsed)
	}
	report, err := runOnCluster(f, command, parsed, seatimport.Import)
	if err != nil {
		return output.reportError(convertImportError(err))
	}
	err = output.printValue(report, func(table *userTable) {
		table.title = formatImportReport(*f.show.event.Show, report.ImportReport)
	})
	if err != nil {
		return reportRequestError(command, convertOutputError(err))
	}
	return cmp.Or(reportBlockConflicts(command, report.ImportReport), reportConflicts(command, report.Conflicts))
}

func (f *importFlags) printDryRun(output userSession, parsed *seatimport.Manifest) (err error) {
	result := struct {
		Sections  []seatimport.SectionSummary `json:"sections"`
		Conflicts []seatimport.Conflict       `json:"conflicts,omitempty"`
	}{Sections: parsed.SummarizeSections()}
	if f.show.event.Show != nil {
		if result.Conflicts, err = runOnCluster(f, output.command, parsed, seatimport.FindConflicts); err != nil {
			return output.reportError(convertImportError(err))
		}
	}
	err = output.printValue(result, func(table *userTable) { table.addManifestSections(result.Sections) })
	return cmp.Or(err, reportConflicts(output.command, result.Conflicts))
}

// reportConflicts returns exitCodeRejected if there are conflicts.
func reportConflicts(command *cobra.Command, conflicts []seatimport.Conflict) error {
	if len(conflicts) == 0 {
		return nil
	}
	for _, conflict := range conflicts {
		command.PrintErrf("packlog: %v\n", conflict)
	}
	command.PrintErrln("packlog: the show keeps its values, because an operator may have set them; correct the file, " +
		"or pass --overwrite to replace them (--unblock for the column blocked)")
	return exitCodeRejected
}

// convertImportError gives a failure that is no rejection the outcome of the whole import.
func convertImportError(err error) error {
	_, isIncomplete := errors.AsType[*seatimport.IncompleteError](err)
	_, hasOutcome := errors.AsType[*client.RequestError](err)
	if client.GetRejectionStatus(err) == 0 && (isIncomplete || !hasOutcome && errors.Is(err, context.Canceled)) {
		return &client.RequestError{IsOutcomeUnknown: isIncomplete, Cause: err}
	}
	return err
}

// reportBlockConflicts returns exitCodeRejected if a seat's state contradicts its blocked cell.
func reportBlockConflicts(command *cobra.Command, report reservation.ImportReport) (err error) {
	if report.TakenBlockedSeatCount > 0 {
		command.PrintErrf("packlog: seats that the manifest blocks, but that are held or sold: %d; "+
			"release or refund them and repeat the import\n", report.TakenBlockedSeatCount)
		err = exitCodeRejected
	}
	if report.BlockConflictCount > 0 {
		command.PrintErrf("packlog: seats with blocked=no that stay blocked: %d, the first on line %d; "+
			"repeat the import with --unblock to put them on sale\n", report.BlockConflictCount,
			report.FirstBlockConflictLine)
		err = exitCodeRejected
	}
	return err
}

func (f *importFlags) readManifest(command *cobra.Command, path string) (*seatimport.Manifest, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	parsed, err := seatimport.Parse(input, f.parseOptions)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// runOnCluster connects, and calls seatimport.Import or seatimport.FindConflicts.
func runOnCluster[T any](f *importFlags, command *cobra.Command, parsed *seatimport.Manifest,
	run func(context.Context, client.Submitter, *seatimport.Manifest, seatimport.ImportOptions) (T, error),
) (result T, err error) {
	connection, err := f.connect(command.Context())
	if err != nil {
		return result, err
	}
	defer connection.Close()
	lastReportTime := time.Now()
	return run(command.Context(), connection, parsed, seatimport.ImportOptions{
		Show: *f.show.event.Show, IsPaused: f.isPaused, Unblocks: f.unblocks, Overwrites: f.overwrites,
		CustomerLimit: f.show.event.CustomerLimit, HoldLimitSeconds: f.show.event.HoldLimitSeconds,
		AllowsAnonymous: f.show.event.AllowsAnonymous,
		ReportProgress: func(step string, doneCount, totalCount int) {
			if time.Since(lastReportTime) >= importProgressInterval {
				lastReportTime = time.Now()
				command.PrintErrf("%s: %d of %d\n", step, doneCount, totalCount)
			}
		},
	})
}

func (t *userTable) addManifestSections(summaries []seatimport.SectionSummary) {
	t.headers = []string{"SECTION", "KIND", "ROWS", "SEATS", "BLOCKED", "FIRST", "LAST"}
	totalCapacity := 0
	for _, summary := range summaries {
		row := []string{summary.Section, "pool", "", fmt.Sprint(summary.Capacity), "", summary.FirstSeat,
			summary.LastSeat}
		if !summary.IsPool {
			row[1], row[2], row[4] = "seated", fmt.Sprint(summary.RowCount), fmt.Sprint(summary.BlockedCount)
		}
		t.rows = append(t.rows, row)
		totalCapacity += summary.Capacity
	}
	t.title = fmt.Sprintf("sections: %d, seats: %d", len(summaries), totalCapacity)
}

func formatImportReport(show uint32, report reservation.ImportReport) string {
	action := "updated"
	if report.IsShowCreated {
		action = "created"
	}
	text := fmt.Sprintf("show %d %s: new sections: %d, new seats: %d, existing seats: %d, resized pools: %d",
		show, action, report.CreatedSectionCount, report.CreatedSeatCount, report.ExistingSeatCount,
		report.ResizedPoolCount)
	if report.UnlistedSeatCount > 0 {
		text += fmt.Sprintf("\nseats kept although the manifest omits them: %d (withdraw them with 'packlog "+
			"inventory block')", report.UnlistedSeatCount)
	}
	if count := report.UnblockedSeatCount; count > 0 {
		text += fmt.Sprintf("\nunblocked seats: %d", count)
	}
	if count := report.KeptBlockedSeatCount; count > 0 {
		text += fmt.Sprintf("\nseats that stay blocked because their blocked cell is empty: %d "+
			"(write blocked=no and pass --unblock)", count)
	}
	if count := report.SeparatedNeighborCount; count > 0 {
		text += fmt.Sprintf("\npairs of adjacent seats that best available does not hold together: %d "+
			"(an earlier import has fixed another order; a new show would have that of the file)", count)
	}
	if report.IsSalePaused {
		text += fmt.Sprintf("\nthe sale is paused; open it with 'packlog sale open --show %d'", show)
	}
	return text
}
