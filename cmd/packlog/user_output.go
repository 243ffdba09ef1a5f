package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
)

// printValue prints value as JSON, or else the table that fillTable builds.
func (s *userSession) printValue(value any, fillTable func(*userTable)) error {
	output := s.command.OutOrStdout()
	s.hasPrinted = true
	if s.isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	var table userTable
	fillTable(&table)
	return table.write(output)
}

// reportError is reportRequestError. With --json it also prints a rejection that came without results, such as that of
// a label: for a write as its result, and for a read as the error of the HTTP API.
func (s *userSession) reportError(err error) error {
	if rejection, isRejection := errors.AsType[*client.RejectionError](err); isRejection && s.isJSON && !s.hasPrinted {
		var value any = httpjson.NewError(0, rejection.Status.String(), "%v", err)
		if s.operation != 0 {
			value = map[string]any{"results": []jsonapi.Result{{
				Operation: s.operation, Status: rejection.Status, Message: err.Error(), Table: rejection.FullTable,
			}}}
		}
		err = errors.Join(err, s.printValue(value, nil))
	}
	return reportRequestError(s.command, err)
}

// userTable is aligned text output. It omits the columns that are empty in every row.
type userTable struct {
	title   string
	headers []string
	rows    [][]string
}

func (t *userTable) write(output io.Writer) error {
	isUsed := make([]bool, len(t.headers))
	for _, row := range t.rows {
		for column, cell := range row {
			isUsed[column] = isUsed[column] || cell != ""
		}
	}
	var text strings.Builder
	if t.title != "" {
		text.WriteString(t.title + "\n")
	}
	for _, row := range append([][]string{t.headers}, t.rows...) {
		var cells []string
		for column, cell := range row {
			if isUsed[column] {
				cells = append(cells, cmp.Or(quoteUnprintable(cell), "-"))
			}
		}
		if len(cells) > 0 {
			text.WriteString(strings.Join(cells, "\t") + "\n")
		}
	}
	buffered := bufio.NewWriter(output)
	writer := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(writer, text.String()); err != nil {
		return err
	}
	return cmp.Or(writer.Flush(), buffered.Flush())
}

// quoteUnprintable escapes text with a character that a terminal would interpret. The binary protocol
// accepts any bytes as a label.
func quoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isTerminalControl) {
		return text
	}
	return strconv.Quote(text)
}

func isTerminalControl(character rune) bool {
	return unicode.IsControl(character) ||
		character > unicode.MaxLatin1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

func (t *userTable) addResults(results []jsonapi.Result) {
	t.headers = []string{"OPERATION", "STATUS", "SHOW", "SECTION", "SEATS", "STATE", "RESERVATION", "EXPIRES"}
	for _, result := range results {
		var show, section string
		if result.Show != nil {
			show = fmt.Sprint(*result.Show)
		}
		if result.SectionID != nil {
			section = formatSection(result.Section, *result.SectionID)
		}
		t.rows = append(t.rows, []string{
			result.Operation.String(), result.Status.String(), show, section, formatSeatRange(result),
			formatUnlessZero(result.State), formatUnlessZero(result.ReservationID), formatExpiry(result.ExpiresAt),
		})
	}
}

func (t *userTable) addSections(sections ...jsonapi.Section) {
	t.headers = []string{"SECTION", "ID", "KIND", "CAPACITY", "FREE", "HELD", "SOLD", "BLOCKED"}
	for _, section := range sections {
		kind := "seated"
		if section.IsPool {
			kind = "pool"
		}
		t.rows = append(t.rows, []string{
			section.Section, fmt.Sprint(section.SectionID), kind, fmt.Sprint(section.Capacity),
			fmt.Sprint(section.Free), fmt.Sprint(section.Held), fmt.Sprint(section.Sold), fmt.Sprint(section.Blocked),
		})
	}
}

func (t *userTable) addSeat(seat jsonapi.SeatDetail) {
	t.headers = []string{
		"SHOW", "SECTION", "ROW", "SEAT", "INDEX", "STATE", "EXPIRES", "RESERVATION", "CUSTOMER", "USER DATA",
		"ALLOCATION", "PRICE LEVEL", "ACCESSIBLE",
	}
	var userData string
	if seat.UserData != (jsonapi.UserData{}) {
		userData = fmt.Sprintf("%x", seat.UserData[:])
	}
	t.rows = append(t.rows, []string{
		fmt.Sprint(seat.Show), formatSection(seat.Section, seat.SectionID), seat.Row, seat.SeatLabel.Seat,
		fmt.Sprint(seat.SeatIndex), seat.State.String(), formatExpiry(seat.ExpiresAt),
		formatUnlessZero(seat.ReservationID), formatUnlessZero(seat.CustomerID), userData,
		seat.Allocation.String(), seat.PriceLevel.String(), formatUnlessZero(seat.IsAccessible),
	})
}

func formatSection(label string, id uint32) string { return cmp.Or(label, "#"+fmt.Sprint(id)) }

// formatSeatRange lists the seats of result: labels as row-seat, and indexes with a leading #. It abbreviates
// only consecutive numbers, because consecutive indexes may have any labels.
func formatSeatRange(result jsonapi.Result) string {
	if result.SeatIndex == nil {
		return formatUnlessZero(result.Quantity)
	}
	labels := make([]jsonapi.SeatLabel, max(result.Quantity, 1))
	copy(labels, result.Seats)
	formatSeat := func(offset int) string {
		if labels[offset].Seat == "" {
			return "#" + strconv.Itoa(int(*result.SeatIndex)+offset)
		}
		return strings.TrimPrefix(labels[offset].Row+"-"+labels[offset].Seat, "-")
	}
	continuesRange := func(offset int) bool {
		previous, label := labels[offset-1], labels[offset]
		return previous.Seat == "" && label.Seat == "" || label.HasNumberAfter(previous)
	}
	var ranges []string
	for start, end := 0, 1; start < len(labels); start, end = end, end+1 {
		for end < len(labels) && continuesRange(end) {
			end++
		}
		text := formatSeat(start)
		if end-start > 1 {
			text += " to " + formatSeat(end-1)
		}
		ranges = append(ranges, text)
	}
	return strings.Join(ranges, ", ")
}

func formatUnlessZero[T comparable](value T) string {
	if value == *new(T) {
		return ""
	}
	return fmt.Sprint(value)
}

func formatExpiry(expiry time.Time) string {
	if expiry.IsZero() {
		return ""
	}
	return expiry.Format(time.RFC3339)
}
