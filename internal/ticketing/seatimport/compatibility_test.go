package seatimport

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestOmittedAllocationNeverGrowsAPool(t *testing.T) {
	for _, lines := range []string{
		"Pit,70,public\nPit,30,presale", "Pit,65,public\nPit,30,presale", "Pit,75,public",
		"Pit,60,public\nPit,10,press\nPit,30,fans",
	} {
		local := newLocalInventory(t)
		requireValue(local.overwriteWithText(poolHeader + "Pit,70,public\nPit,30,presale"))
		press := requireValue(reservation.NewClassName("press"))
		local.execute(reservation.NewSetAllocationCapacity(testShow, 0, press, 10))
		_, err := local.overwriteWithText(poolHeader + "Lawn,5\n" + lines)
		if err == nil || !strings.Contains(err.Error(), `of the omitted allocations ["pres`) {
			t.Errorf("%q: error = %v, expected one that names the omitted allocations", lines, err)
		}
		local.expectSeats("[Pit 100]")
		requireValue(local.overwriteWithText(poolHeader + "Pit,80,public\nPit,30,presale\nPit,0,press\nPit,0,fans"))
		requireValue(local.overwriteWithText(poolHeader + "Pit,90,public\nPit,30,presale"))
		local.expectSeats("[Pit 120]")
	}
}

func TestRowWithAnAisleAtEveryJumpKeepsItsOrder(t *testing.T) {
	for lines, expected := range map[string]string{
		"101,no 102,no 2,yes 4,no":   "[S 4]|101 102|2 4",
		"10 11 8,yes 9":              "[S 4]|10 11|8 9",
		"1,no 101,yes 102,no 2,yes":  "[S 4]|1|101 102|2",
		"1,no 10,no 2,yes 3,no 9,no": "[S 5]|1|2 3 9 10",
		"10,no 8,no 9,yes":           "[S 3]|8|9 10",
	} {
		text := "section,seat,aisle_before\nS," + strings.ReplaceAll(lines, " ", "\nS,")
		if actual := formatManifest(mustParse(t, text, ParseOptions{})); actual != expected {
			t.Errorf("%s: manifest = %s, expected %s", lines, actual, expected)
		}
	}
}

func TestInterruptedImportOfAnOperatorSectionIsCompleted(t *testing.T) {
	const text = header + "S,A,1,4\n"
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newOperatorSection(t, 1)
		isIntercepted, _ = local.importIntercepted(text, false, number,
			func([]reservation.Event) error { return errInjected })
		requireValue(local.importText(text))
		local.expectSeats("[S 4] A1:blocked A2:free A3:free A4:free")
	}
}

func TestRepeatedImportUnblocksOnlyStagedSeats(t *testing.T) {
	const text = header + "S,A,1,3\n"
	stagedCount := 0
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventory(t)
		isIntercepted, _ = local.importIntercepted(text, false, number,
			func([]reservation.Event) error { return errInjected })
		if section, _ := local.GetAvailability(t.Context(), testShow, 0); section.Blocked != 3 {
			continue
		}
		stagedCount++
		local.execute(reservation.NewSetCapacity(testShow, 0, 200),
			reservation.NewBlock(reservation.Seats{Show: testShow, Seat: 1, Quantity: 1}))
		requireValue(local.importText(text))
		local.execute(reservation.NewSetCapacity(testShow, 0, 3))
		local.expectSeats("[S 3] A1:free A2:blocked A3:free")
	}
	if stagedCount == 0 {
		t.Error("no interruption has left staged seats")
	}
}

func TestDecimalSectionNamesAreKept(t *testing.T) {
	for names, expected := range map[string]string{
		"10.00 10.30 11.00": "[10.00 5] [10.30 5] [11.00 5]",
		"1.1 2.0 Lawn":      "[1.1 5] [2.0 5] [Lawn 5]",
		"1.0 2.00 Lawn":     "[1 5] [2 5] [Lawn 5]",
	} {
		local := newLocalInventory(t)
		requireValue(local.importText("capacity,section\n5," + strings.ReplaceAll(names, " ", "\n5,")))
		local.expectSeats(expected)
	}
}

func TestProlongedSoundMarkSeparatesOnlyLatinNames(t *testing.T) {
	for name, isAccepted := range map[string]bool{"テーブル": true, "シート": true, "1ー10": false, "ＡーＣ": false} {
		_, err := Parse(strings.NewReader("section,seat,row\nS,1,"+name), ParseOptions{})
		if (err == nil) != isAccepted {
			t.Errorf("%s: error = %v, expected acceptance = %v", name, err, isAccepted)
		}
	}
}

func TestSumsAndTranslatedHeadersAreTitles(t *testing.T) {
	for _, title := range []string{"Total seats,,1200", "Bereich,Reihe,Nr", "区域,排,座位"} {
		if _, err := Parse(strings.NewReader(title+"\nsection,row,seat\nS,A,1"), ParseOptions{}); err != nil {
			t.Errorf("%s: %v", title, err)
		}
	}
}
