package seatimport

import (
	"cmp"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

var (
	// amountPattern matches 50, 49.50 and €49,50. Its third group omits the trailing zeros.
	amountPattern = newLazyPattern(`^(\p{Sc}?)0*([0-9]*)(?:[.,]([0-9]*?)0*)?([\p{Sc}%]?)$`)
	// groupedAmountPattern matches $1,000.50.
	groupedAmountPattern = newLazyPattern(`^\p{Sc}?[1-9][0-9]{0,2}(?:,[0-9]{3})+(?:\.[0-9]+)?$`)
	timeLayouts          = []string{"15:04", "15:04:05", "3pm", "3:04pm", "3:04:05pm"}
	// spreadsheetEncodings are those in which a spreadsheet opens a UTF-8 file without a byte order mark.
	spreadsheetEncodings = []*charmap.Charmap{
		charmap.Windows1252, charmap.Windows1250, charmap.Windows1251, charmap.Macintosh,
	}
)

// spellingIndex finds a name by another spelling. Besides foldName it ignores the format of an amount or a time, and
// UTF-8 that was decoded as another encoding. It is not for the names of one file, where 2.1 and 2.10 may both exist.
// A name has one or more cells.
type spellingIndex[T any] map[string]*T

func (index spellingIndex[T]) addName(value *T, cells ...string) {
	for _, key := range listSpellingKeys(cells, "added", "searched") {
		index[key] = value
	}
}

// findName returns nil if no added name is a spelling of cells.
func (index spellingIndex[T]) findName(cells ...string) (value *T) {
	for _, key := range listSpellingKeys(cells, "searched", "added") {
		value = cmp.Or(value, index[key])
	}
	return value
}

// listSpellingKeys tags the keys so that a wrongly decoded name matches only an unchanged one, since decoding can
// make different names equal.
func listSpellingKeys(cells []string, ownTag, otherTag string) []string {
	joinCells := func(tag string, convert func(string) string) string {
		for _, cell := range cells {
			tag += "\x00" + convert(cell)
		}
		return tag
	}
	keys := []string{joinCells("folded", foldName), joinCells("value", foldValue)}
	if isASCII(strings.Join(cells, "")) {
		return keys
	}
	// Each encoding includes ASCII, but a spreadsheet may have converted the number in such a cell too.
	foldASCII := func(cell string) string {
		if isASCII(cell) {
			return foldName(cell)
		}
		return trimCell(cell)
	}
	keys = append(keys, joinCells(ownTag, foldASCII))
	for _, encoding := range spreadsheetEncodings {
		keys = append(keys, joinCells(otherTag, func(cell string) string {
			decoded, _ := encoding.NewDecoder().String(cell) // It replaces an undefined byte.
			return foldASCII(decoded)
		}))
	}
	return keys
}

func isASCII(text string) bool { return len(text) == utf8.RuneCountInString(text) }

// foldValue returns one text for all formats of an amount or a time, and otherwise foldName.
func foldValue(name string) string {
	compact := strings.ToLower(strings.ReplaceAll(norm.NFKC.String(name), " ", ""))
	if groupedAmountPattern.MatchString(compact) {
		compact = strings.ReplaceAll(compact, ",", "")
	}
	if groups := amountPattern.FindStringSubmatch(compact); groups != nil && strings.ContainsFunc(compact, isDigit) {
		return groups[1] + groups[4] + groups[2] + "." + groups[3]
	}
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, compact); err == nil {
			return parsed.Format(time.TimeOnly)
		}
	}
	return foldName(name)
}
