package seatimport

import (
	"strings"
	"testing"
)

func TestDoubtfulCellsOfEveryColumnAreRejected(t *testing.T) {
	lines := []string{
		"101-105,A,1", "Boxes 1 to 4,A,1", "S,A,1 à 10", "S,A,1～10", "S,A,1 a 10", "S,A,１－１０", "S,A,1,,1.0",
	}
	for _, cell := range []string{"#N/A", "#REF!", "1E+02", "10-Jan", "'07"} {
		lines = append(lines, cell+",A,1", "S,A,1,"+cell, "S,A,1,,"+cell)
	}
	for _, line := range lines {
		text := "section,row,seat,allocation,price_level\n" + line
		_, err := Parse(strings.NewReader(text), ParseOptions{})
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%s: error = %v, expected one for line 2", line, err)
		}
		mustParse(t, text, ParseOptions{HasLiteralLabels: true})
	}
	mustParse(t, "section,seat,price_level\nDeck 2,1,50.00\nMarquee 1,1,1-2\nLevel 2 - 201,1\n1.1,1", ParseOptions{})
}

func TestRangeContainsBothOfItsEnds(t *testing.T) {
	for _, ends := range []string{"001,12", "08,9", "1,012"} {
		_, err := Parse(strings.NewReader(header+"S,A,"+ends), ParseOptions{})
		if err == nil || !strings.Contains(err.Error(), "leading zeros") {
			t.Errorf("%s: error = %v, expected one about leading zeros", ends, err)
		}
	}
}

func TestSeatsAboveTheHeaderAreRejected(t *testing.T) {
	for _, text := range []string{
		"Box,A,1\nsection,row,seat\nStalls,A,1", "Box,A,1,20\n" + header + "S,A,1,2",
		"Lawn;50\nsection;capacity\nTop;5",
	} {
		_, err := Parse(strings.NewReader(text), ParseOptions{})
		if err == nil || !strings.Contains(err.Error(), "line 1: seats or a pool precede the header on line 2") {
			t.Errorf("%q: error = %v, expected one that names both lines", text, err)
		}
	}
	mustParse(t, "Hall,Plan,Season 2027\nExported,,2027-01-08\nsection,row,seat\nS,A,1", ParseOptions{})
}

func TestRowWithAnAisleIsSortedByNumber(t *testing.T) {
	manifest := mustParse(t, "section,seat,aisle_before\nS,10,no\nS,11,yes\nS,8,no\nS,9,no", ParseOptions{})
	if actual, expected := formatManifest(manifest), "[S 4]|8 9 10|11"; actual != expected {
		t.Errorf("manifest = %s, expected %s", actual, expected)
	}
}

func TestSumInAnotherLanguageIsNotAPool(t *testing.T) {
	for _, name := range []string{"Gesamt", "Summe:", "Gesamtergebnis", "Total général", "Totale", "ИТОГО", "合計"} {
		_, err := Parse(strings.NewReader("section,row,seat,capacity\nS,A,1\n"+name+",,,1"), ParseOptions{})
		if err == nil || !strings.Contains(err.Error(), "is a sum") {
			t.Errorf("%s: error = %v, expected one about a sum", name, err)
		}
	}
}

func TestSeatedSectionMayHaveTheNameOfASumInAnotherLanguage(t *testing.T) {
	mustParse(t, "section,row,seat\nSoMa,A,1\nSomme,A,1", ParseOptions{})
}
