package seatimport

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// This file recognizes cells that are valid labels, but almost certainly not meant as one label.

const (
	literalHint   = "or pass --literal-labels if it is one label"
	rangeWords    = `(?:to|thru|through|and|bis|until|till?|à|au|et|und|al|até|hasta|tot|t/m|до|至|到|から)`
	separators    = `\s*(?:[\p{Pd}−~∼→:/&+;,、|]|\.+|…|\s` + rangeWords + `\s|\s)\s*`
	tripleLetters = `(?:aaa|bbb|ccc|ddd|eee|fff|ggg|hhh|iii|jjj|kkk|lll|mmm|` +
		`nnn|ooo|ppp|qqq|rrr|sss|ttt|uuu|vvv|www|xxx|yyy|zzz)`
	months = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?`
	// translatedTotals are the labels that spreadsheets in other languages give a sum.
	translatedTotals = `gesamt(summe|ergebnis)?|insgesamt|summe|somme|total (général|general|geral)|suma|soma|` +
		`totale( complessivo)?|(eind)?totaal|summa|razem|celkem|итого|всего|合計|合计|総計|总计|總計|합계`
	// exactMonths does not match the sections "Deck 2" and "Marquee 1".
	exactMonths = `(?:jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec)\.?`
)

var (
	// numberListPattern does not match A-1 or "Table 3 Seat 4".
	numberListPattern = newLazyPattern(`(?i)` +
		`^\pL{0,3}[0-9]+\pL?` + separators + `\pL{0,3}[0-9]` + // A1-B10
		`|[0-9]\pL?` + separators + `#?[0-9]` + // Seats 1-10
		`|^[0-9]+\s+\pL{1,3}\.?\s+[0-9]+$` + // 1 a 10
		`|[0-9]\pL?\s*` + rangeWords + `(?:\s.*)?[0-9]`) // A-1 to C-10
	// letterListPattern matches A-C, AA to CC and "Rows A,B,C (left)".
	letterListPattern = newLazyPattern(`(?i)^(?:\pL{3,}[.:]?\s+)?` +
		`(?:\pL{1,2}(?:` + separators + `\pL{1,2})+|` + tripleLetters + separators + tripleLetters + `)(?:\s*\(.*\))?$`)
	tokenPattern     = newLazyPattern(`\pL+|[0-9]+`)
	rangeWordPattern = newLazyPattern(`^` + rangeWords + `$`)
	// datePattern matches what a spreadsheet makes of 1-10, unless numberListPattern does.
	datePattern = newLazyPattern(`(?i)^(?:[0-9]+[-. ]+` + months + `(?:[- ][0-9]+)?|` + months + `[- ][0-9]+)$`)
	// groupDatePattern matches 10-Jan, Jan-10, 1/10/2027 and 2027-01-10.
	groupDatePattern = newLazyPattern(`(?i)^(?:[0-9]+[-. ]+` + exactMonths + `(?:[- ][0-9]+)?|` +
		exactMonths + `-[0-9]+|(?:[0-9]{1,2}[./]){2}[0-9]{4}|[0-9]{4}(?:-[0-9]{2}){2}(?:[ T][0-9:]+)?)$`)
	// sectionRangePattern matches 101-105 and "Boxes 1 to 4", but not "Level 2 - 201".
	sectionRangePattern = newLazyPattern(`(?i)^(?:\pL+s\s+|section\s+)?\pL?[0-9]+` +
		`(?:\s*(?:[\p{Pd}−~/&+;,]|\.{2,}|` + rangeWords + `)\s*\pL?[0-9]+)+$`)
	zeroFractionPattern = newLazyPattern(`^([0-9]+)[.,]0+$`)
	// soundMarkDashPattern matches U+30FC where it stands for a dash. After kana it is a letter.
	soundMarkDashPattern = newLazyPattern(`([0-9A-Za-z]\s*)ー`)
	// textMarkerPattern matches '07 and ="07", which keep a spreadsheet from converting a number.
	textMarkerPattern      = newLazyPattern(`^(?:'[0-9]|=)`)
	totalPattern           = newLazyPattern(`^(grand |sub ?)?(totals?|sum)( seats| capacity| tickets)?:?$`)
	translatedTotalPattern = newLazyPattern(`^(` + translatedTotals + `) ?:?$`)
	subtotalPattern        = newLazyPattern(`^(sub ?)?totals?\b|\b(sub ?)?totals?:?$`)
)

// foldName ignores case, character width, repeated spaces, a final period, and a number's leading zeros and zero
// fraction.
func foldName(name string) string {
	folded := strings.Join(strings.Fields(strings.TrimRight(strings.ToLower(norm.NFKC.String(name)), ".")), " ")
	folded = zeroFractionPattern.ReplaceAllString(folded, "$1")
	if prefix, digits, suffix, isNumbered := splitSeatName(folded); isNumbered {
		return prefix + strings.TrimLeft(digits[:len(digits)-1], "0") + digits[len(digits)-1:] + suffix
	}
	return folded
}

// splitSeatName splits a name at its last number, which must have at most 9 digits.
func splitSeatName(name string) (prefix, digits, suffix string, isNumbered bool) {
	end := strings.LastIndexFunc(name, isDigit) + 1
	prefix = strings.TrimRightFunc(name[:end], isDigit)
	digits = name[len(prefix):end]
	return prefix, digits, name[end:], digits != "" && len(digits) <= 9
}

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

func isNumber(text string) bool { return strings.TrimLeftFunc(text, isDigit) == "" }

// checkVisible rejects a label with a character that cannot be seen or that reorders the text around it.
// The two joiners are part of the spelling of some scripts.
func checkVisible(c column, name string) error {
	for _, character := range name {
		if character > unicode.MaxASCII && unicode.In(character, unicode.Cf, unicode.Zl, unicode.Zp) &&
			!unicode.Is(unicode.Join_Control, character) {
			return fmt.Errorf("%v is %q, which contains the invisible character %U", c, name, character)
		}
	}
	return nil
}

func isRangeOrList(name string) bool {
	name = soundMarkDashPattern.ReplaceAllString(norm.NFKC.String(name), "$1-")
	return numberListPattern.MatchString(name) || letterListPattern.MatchString(name) || hasRepeatedPrefix(name)
}

// hasRepeatedPrefix reports whether name has the same word before two consecutive numbers or row letters, as
// "A-1, A-2" and "Row A to Row C" do.
func hasRepeatedPrefix(name string) bool {
	tokens := slices.DeleteFunc(tokenPattern.FindAllString(strings.ToLower(name), -1), rangeWordPattern.MatchString)
	isValue := func(token string) bool { return isNumber(token) || utf8.RuneCountInString(token) <= 2 }
	for ; len(tokens) >= 4; tokens = tokens[1:] {
		if tokens[0] == tokens[2] && !isNumber(tokens[0]) && isValue(tokens[1]) && isValue(tokens[3]) {
			return true
		}
	}
	return false
}

// checkGroupName rejects a section or class cell that a spreadsheet has converted, and a range of sections. A price
// level such as 50.00 is an amount.
func checkGroupName(c column, name string) error {
	switch {
	case damagedCellPattern.MatchString(name), groupDatePattern.MatchString(name), textMarkerPattern.MatchString(name),
		strings.HasSuffix(name, ".0") && wholeNumberPattern.MatchString(name):
		return fmt.Errorf("%v is %q, which a spreadsheet has converted: format the column as text, %s",
			c, name, literalHint)
	case c == columnSection && sectionRangePattern.MatchString(norm.NFKC.String(name)):
		return fmt.Errorf("section is %q, which is a range or a list: write the lines of each section, %s",
			name, literalHint)
	}
	return nil
}

// checkSingleLabel rejects a row or seat cell that stands for several, or that is no label at all.
func checkSingleLabel(c column, name string) error {
	switch {
	case isNumber(name):
		return nil
	case datePattern.MatchString(name):
		return fmt.Errorf("%v is %q, which a spreadsheet has converted to a date: format the column as text, %s",
			c, name, literalHint)
	case textMarkerPattern.MatchString(name):
		return fmt.Errorf("%v is %q, which is spreadsheet syntax: write only the label, %s", c, name, literalHint)
	case subtotalPattern.MatchString(strings.ToLower(name)):
		return fmt.Errorf("%v is %q, which marks a sum: delete the line, %s", c, name, literalHint)
	case !isRangeOrList(name):
		return nil
	case c == columnRow:
		return fmt.Errorf("row is %q, which is a range or a list: write one line per row, %s", name, literalHint)
	default:
		return fmt.Errorf("%v is %q, which is a range or a list: write one line per seat or use first_seat and "+
			"last_seat, %s",
			c, name, literalHint)
	}
}
