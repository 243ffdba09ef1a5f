package seatimport

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// formatManifest writes a gap as |, and a blocked seat with a trailing !.
func formatManifest(manifest *Manifest) string {
	var text strings.Builder
	for _, section := range manifest.Sections {
		fmt.Fprintf(&text, "[%s %d]", section.Label, section.Capacity)
		for _, seat := range section.Seats {
			row, name := seat.Label.SplitRowAndSeat()
			text.WriteString(map[bool]string{true: "|", false: " "}[seat.HasGapBefore] + row + name +
				map[bool]string{true: "!"}[seat.IsBlocked])
		}
	}
	return text.String()
}

func mustParse(t testing.TB, text string, options ParseOptions) *Manifest {
	t.Helper()
	manifest, err := Parse(strings.NewReader(text), options)
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	return manifest
}

func TestSpreadsheetVariantsEqualTheCleanFile(t *testing.T) {
	const clean = "section,row,seat\nCafé,A,1\nCafé,A,2\nPit,,07\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian,
		unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		text    string
		options ParseOptions
	}{
		"clean":            {text: clean},
		"byte order mark":  {text: "\ufeff" + clean},
		"UTF-16 with tabs": {text: utf16},
		"CRLF":             {text: strings.ReplaceAll(clean, "\n", "\r\n")},
		"CR":               {text: strings.ReplaceAll(clean, "\n", "\r")},
		"semicolons":       {text: "sep=;\n" + strings.ReplaceAll(clean, ",", ";")},
		"title":            {text: "\"Main hall, 2027 section plan\",,\n,,\n" + clean + ",,\n\n"},
		"decomposed":       {text: strings.ReplaceAll(clean, "é", "e\u0301")},
		"decimal points":   {text: strings.Replace(clean, "A,1", "A,1.0", 1)},
		"repeated header":  {text: strings.Replace(clean, "Pit", "section,row,seat\nPit", 1)},
		"reordered":        {text: "Seat Number, ROW ,Price,Section\n1, \"A\",9,Café\u00a0\n2,A,9,Café,\n07,,9,Pit"},
		"Windows-1252":     {strings.ReplaceAll(clean, "é", "\xe9"), ParseOptions{Encoding: "windows-1252"}},
		"mapped header": {strings.Replace(clean, "section", "Area", 1),
			ParseOptions{Headers: map[string]string{"section": "area"}}},
	} {
		actual, expected := formatManifest(mustParse(t, c.text, c.options)), "[Café 2]|A1 A2[Pit 1]|07"
		if actual != expected {
			t.Errorf("%s: manifest = %s, expected %s", name, actual, expected)
		}
	}
}

func TestRangesRowsAndAisles(t *testing.T) {
	for text, expected := range map[string]string{
		"section,row,first_seat,last_seat\nS,A,1,2\nS,A,5,4\nS,B,08,10\nS,C,W9,W10\nS,D,x,x": "[S 10]|A1 A2|A5 " +
			"A4|B08 B09 B10|CW9 CW10|Dx",
		"section,row,first_seat,last_seat\nS,A,10,9":                                "[S 2]|A10 A9",
		"section_name,row_name,seat_num,num_seats,seat_increment\nS,A,1,3,2":        "[S 3]|A1 A3 A5",
		"section,row,first_seat,last_seat,aisle_before\nS,A,1,2,no\nS,A,3,4,no":     "[S 4]|A1 A2 A3 A4",
		"section,row,seat,aisle_before,blocked\nS,A,1\nS,B,1\nS,A,9,,x\nS,A,3,TRUE": "[S 4]|A1|A9!|A3|B1",
		"section,capacity\nLawn,2500\nPit,0":                                        "[Lawn 2500][Pit 0]",
	} {
		if actual := formatManifest(mustParse(t, text, ParseOptions{})); actual != expected {
			t.Errorf("%q: manifest = %s, expected %s", text, actual, expected)
		}
	}
}

func TestErrorsNameTheLineAndTheValue(t *testing.T) {
	const seats, ranges, mixed = "Title\n\nsection,row,seat\n",
		"section,first_seat,last_seat,seat_increment,seat_count\n", "section,seat,capacity,blocked\n"
	for _, c := range [][2]string{
		{"", "no header"},
		{"PK\x03\x04", "save the sheet as CSV"},
		{seats, "no seat and no pool"},
		{"section,seat,Seat No\n", `line 1: headers "seat" and "Seat No"`},
		{seats + "S,A,1\n\nS,A,1\n,A,2\n",
			"line 6: section \"S\" row \"A\" seat \"1\" already appears on line 4\nline 7: section label is empty"},
		{seats + "S,A\n", "line 4: the line has no seat"},
		{seats + "S,A,1,2\n", "line 4: 4 cells"},
		{seats + "S,A,\"1\nS,A,2\n", "line 4: extraneous or missing"},
		{seats + "S,A,1\nCaf\xe9,A,1\n", "line 5: the text is not valid UTF-8"},
		{seats + "Pit,A,1\nPIT.,A,2\n", `line 5: section "PIT." is spelled "Pit" on line 4`},
		{seats + "Total,,1200\n", "line 4: section \"Total\" is a sum"},
		{seats + "S,A,1E+02\n", `line 4: seat is "1E+02"`},
		{seats + "S,A," + strings.Repeat("9", 47), "has 47 bytes: the limit is 46"},
		{seats + strings.Repeat("S,A,1\n", 100), "stopped after 20 errors"},
		{ranges + "S,A1,B5\n", `line 2: the range is "A1" to "B5"`},
		{ranges + "S,1\n", `line 2: first_seat is "1"`},
		{ranges + "S,1,4,2\n", "line 2: seat_increment 2"},
		{ranges + "S,1,4,0\n", `line 2: seat_increment is "0"`},
		{ranges + "S,1,4,,5\n", "line 2: seat_count is 5"},
		{ranges + "S,1,999999999\n", "exceeds the limit of 1048576 seats"},
		{mixed + "S,,\"1,000\"\n", `line 2: capacity is "1,000"`},
		{mixed + "S,1,5\n", "line 2: seat is \"1\" and capacity"},
		{mixed + "S,,5\nS,1\n", "line 3: section \"S\" is a pool on line 2"},
		{mixed + "S,,5\nS,,5\n", "line 3: section \"S\" already appears on line 2"},
		{mixed + "S,1,,maybe\n", `line 2: blocked is "maybe"`},
	} {
		_, err := Parse(strings.NewReader(c[0]), ParseOptions{})
		if err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.80q: error = %v, expected %q", c[0], err, c[1])
		}
	}
}

func FuzzParse(f *testing.F) {
	sample, err := os.ReadFile("testdata/venue.csv")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(string(sample))
	f.Add("section;seat;num_seats;seat_increment\nS;A01;3;2\n")
	f.Fuzz(func(t *testing.T, text string) {
		manifest, err := Parse(strings.NewReader(text), ParseOptions{})
		if err != nil {
			return
		}
		for _, section := range manifest.Sections {
			if !section.IsPool && (section.Capacity != len(section.Seats) || !section.Seats[0].HasGapBefore) {
				t.Fatalf("section %q has capacity %d and %d seats", section.Label, section.Capacity, len(section.Seats))
			}
		}
	})
}

func TestAdjacencyFollowsSeatNumbers(t *testing.T) {
	for _, expected := range []string{
		"|1 2 3|21 22 23", "|3 2 1", "|1 3 5 7", "|8 6 4", "|5 3 1 2 4 6", "|1 3 5 6 4 2", "|1 3 5|2 4 6", "|1|3|7|9",
		"|1 2|4 5", "|11 12|14", "|5 3 1|101 102 103|2 4 6", "|A1 A2|A9", "|R1S1 R1S2|R1S9", "|1 2 2A|3W|7",
		"|L2 L1|R1 R2",
		"|X Y Z",
	} {
		names := strings.Fields(strings.ReplaceAll(expected, "|", " "))
		manifest := mustParse(t, "section,seat\nS,"+strings.Join(names, "\nS,"), ParseOptions{HasLiteralLabels: true})
		if _, actual, _ := strings.Cut(formatManifest(manifest), "]"); actual != expected {
			t.Errorf("row = %s, expected %s", actual, expected)
		}
		if jumpCount := strings.Count(expected, "|") - 1; len(manifest.InferredAisleLines) != jumpCount {
			t.Errorf("%s: inferred aisles on lines %v, expected %d", expected, manifest.InferredAisleLines, jumpCount)
		}
	}
	for text, expected := range map[string]string{
		"section,seat,aisle_before\nS,12\nS,14,no\nS,15":   "[S 3]|12 14 15",
		"section,seat\nS,10\nS,11\nS,8\nS,9":               "[S 4]|8 9 10 11",
		"section,seat,last_seat\nS,1,3\nS,4,\nS,9,":        "[S 5]|1 2 3 4|9",
		"section,seat\nS,1\nSECTION,Seat\nS,2":             "[S 2]|1 2",
		"section,row,seat\nTotal Energies Stand,Row A,A-1": "[Total Energies Stand 1]|Row AA-1",
	} {
		if actual := formatManifest(mustParse(t, text, ParseOptions{})); actual != expected {
			t.Errorf("%q: manifest = %s, expected %s", text, actual, expected)
		}
	}
}

func TestDoubtfulLabelsNeedTheLiteralOption(t *testing.T) {
	for line, expected := range map[string]string{
		"S,B,1-10": "a range or a list", `S,B,"1,2,3"`: "a range or a list", "S,B,A1 to A9": "a range or a list",
		"S,B,1–10": "a range or a list", "S,B,1 2 3": "a range or a list", "S,B-D,1": "one line per row",
		"S,2-5,1": "one line per row", "S,B,10-Jan": "a date", "S,B,1/10/2027": "a range or a list",
		"S,B,'07": "spreadsheet syntax", "S,Total,20": "a sum", "S Total,,20": "a sum", "Total seats,,20": "a sum",
		"S,a,2": `spelled "A" on line 2`, "S,,2": "repeat the row on every line",
	} {
		text := "section,row,seat\nS,A,1\n" + line
		_, err := Parse(strings.NewReader(text), ParseOptions{})
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected line 3 and %q", line, err, expected)
		}
		mustParse(t, text, ParseOptions{HasLiteralLabels: true})
	}
}

func TestHeaderErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct {
		text     string
		headers  map[string]string
		expected string
	}{
		{"section,seat\nS,1", map[string]string{"blocked": "Withdraw"},
			`line 1: --column blocked="Withdraw" names no header`},
		{"section,seat,X\nS,1", map[string]string{"blocked": "X", "row": "x"}, "maps both blocked and row"},
		{"Plan\nSector,Row,Number\nS,A,1", nil,
			`line 2: no header in ["Sector" "Row" "Number"] selects the column section`},
		{"Sector;Row;Number\nS;A;1", map[string]string{"section": "Sector"}, "--column seat=HEADER"},
		{"Sec\x1btor,Row\n", nil, `"Sec\x1btor"`},
		{"section,row,seat\nS,A,1\nsection,seat,row\nT,1,A", nil, "line 3: a second header"},
		{"section,seat\nS\u202eT,1", nil,
			"line 2: section is \"S\\u202eT\", which contains the invisible character U+202E"},
	} {
		_, err := Parse(strings.NewReader(test.text), ParseOptions{Headers: test.headers})
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: error = %v, expected %q", test.text, err, test.expected)
		}
	}
}
