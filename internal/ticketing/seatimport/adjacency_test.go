package seatimport

import (
	"fmt"
	"strings"
	"testing"
)

func TestDoubtfulNeighborsAreNotAdjacent(t *testing.T) {
	for row, expectedRows := range map[string][]string{
		"": {"|A4 A5|B1 B2", "|A1 A2|B2 B1", "|A-1 A-2|B-3 B-4", "|1A 2A|1B 2B", "|1A|1B|2A|2B", "|Box|Loge"},
		"/": {
			"|4|6", "|4 6 8", "|1 2|WC|21 22", "|1 2|WC1 WC2|3", "|1L 2L|1R 2R", "|1 2 2A 2B 3", "|1 3 3A 5", "|2A|2C",
			"|G H|J", "|1|3|2|4", "|5 3 1 2 4", "|1 2 3|9|11", "|1 2|4 5",
			"|5 3 1 2 4 6|11 9 7|8 10 12", "|11 9 7|8 10 12|5 3 1 2 4 6", "|11 9 7|8 10 12", "|6 4 2 1 3 5|8|7",
			"|1 3 5|6 4 2|7 9 11 12 10 8", "|5 3 1|105 103 101 102 104|2 4 6", "|5 3 1 2 4|101 102 103",
			"|1 3 5 7 9|2 4 6 8 10|11 13 15|12 14 16", "|15 13 11|10 8 6", "|5 3 1 2 4 6|7 9 11", "|2 4 6|7",
			"|9 7 5|6", "|8|10|11|13", "|1 2|4 5|7 8", "|1|3 4", "|1 2|4|6",
		},
	} {
		for _, expected := range expectedRows {
			text := "section,row,seat\n"
			for name := range strings.FieldsSeq(strings.ReplaceAll(expected, "|", " ")) {
				text += fmt.Sprintf("S,%s,%s\n", row, name)
			}
			manifest := mustParse(t, text, ParseOptions{})
			_, actual, _ := strings.Cut(strings.ReplaceAll(formatManifest(manifest), "/", ""), "]")
			if actual != expected || len(manifest.InferredAisleLines) != strings.Count(expected, "|")-1 {
				t.Errorf("row = %s with inferred gaps on lines %v, expected %s", actual, manifest.InferredAisleLines,
					expected)
			}
		}
	}
}

func TestDeclaredSidesSeparateOddAndEvenSeats(t *testing.T) {
	for lines, expected := range map[string]string{
		"1,, 2,, 3,, 4,, 5,, 6,,":            "[S 6]|1 3 5|2 4 6",
		"1,6,":                               "[S 6]|1 3 5|2 4 6",
		"1,4, 5,8,":                          "[S 8]|1 3|5 7|2 4|6 8",
		"4,, 3,, 2,, 1,,":                    "[S 4]|4 2|3 1",
		"1,, 10,, 11,, 12,, 2,, 3,, 9,,":     "[S 7]|1 3|9 11|2|10 12",
		"1,, 2,, 3,,yes 4,, 5,, 6,,no":       "[S 6]|1|3 5|2 4 6",
		"1,, 2,,no 3,,no 4,,no":              "[S 4]|1 3|2 4",
		"1,, 2,, 3,, 101,, 102,, 103,, WC,,": "[S 7]|1 3|2|101 102 103|WC",
		"97,, 98,, 99,, 100,, 101,,":         "[S 5]|97 99|98|100 101",
		"5,, 3,, 1,, 2,, 4,, A1,, A2,, A3,,": "[S 8]|5 3 1|2 4|A1 A3|A2",
	} {
		text := "section,seat,last_seat,aisle_before\nS," + strings.ReplaceAll(lines, " ", "\nS,")
		if actual := formatManifest(mustParse(t, text, ParseOptions{MaxOddEvenNumber: 99})); actual != expected {
			t.Errorf("%s: manifest = %s, expected %s", lines, actual, expected)
		}
	}
}

func TestSeatsSortedAsTextEqualTheCleanFile(t *testing.T) {
	for names, expected := range map[string]string{
		"A10 A8 A9 B10 B9": "[S 5]|A8 A9 A10|B9 B10",
		"10 11 9 WC":       "[S 4]|9 10 11|WC",
		"1A 2A 3A":         "[S 3]|1A 2A 3A",
	} {
		text := "section,seat\nS," + strings.ReplaceAll(names, " ", "\nS,")
		if actual := formatManifest(mustParse(t, text, ParseOptions{})); actual != expected {
			t.Errorf("%s: manifest = %s, expected %s", names, actual, expected)
		}
	}
}

func TestRangeInOneCellIsRejected(t *testing.T) {
	for _, name := range []string{
		"Seats 1-10", "A-1 to A-10", "Rows A-C", "Seat 1 - Seat 10", "Row A to Row C", "Seats A1–A10", "No. 1 - 10",
		"A-1, A-2, A-3", "A-1-A-10", "A-1 to 10", "A-1 to C-10", "Plätze 1 bis 10", "Rows A, B", "Rows AB-AD",
		"AAA-CCC",
		"A to ZZ", "1to10", "(1-10)", "#1-#10", "Rows A-C (left)", "from 1 to 10",
	} {
		for _, format := range []string{"S,%q,1", "S,A,%q"} {
			text := "section,row,seat\n" + fmt.Sprintf(format, name)
			_, err := Parse(strings.NewReader(text), ParseOptions{})
			if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%q, which is a range or a list", name)) {
				t.Errorf("%q: error = %v, expected one that names the range", text, err)
			}
			mustParse(t, text, ParseOptions{HasLiteralLabels: true})
		}
	}
}

func TestCompoundLabelIsOneSeat(t *testing.T) {
	for _, name := range []string{
		"A-1", "Row A", "Row AA", "Seat 12", "Table 3 Seat 4", "Box 1 Row 2", "R1S1", "12A", "WC 1", "A-B-12",
		"Block A Row A Seat 1", "Next to stage", "Front left", "Seat No. 5",
	} {
		mustParse(t, fmt.Sprintf("section,row,seat\nS,%s,1\nT,A,%[1]s", name), ParseOptions{})
	}
}
