package seatimport

import (
	"fmt"
	"strings"
	"testing"
)

func TestNameThatASpreadsheetHasSavedAgainIsRejected(t *testing.T) {
	for _, names := range [][2]string{
		{"2.10", "2.1"}, {"49.50", "49.5"}, {"€49.50", "49,5 €"}, {"€49.5", "€49.50"}, {"0.50", ".5"},
		{"１０：３０", "10:30"}, {"１.５０", "1.50"}, {"10:30.", "10:30"}, {"Ві", "ві"}, {"Città", "CittÃ\u00a0"},
		{"50,00 €", "50 €"}, {"7 PM", "7:00 PM"}, {"$1,000", "$1000"}, {"10%", "10.00%"},
		{"09:30", "9:30"}, {"10:30", "10:30:00"}, {"7:30pm", "07:30:00 PM"}, {"19:30", "7:30 PM"},
		{"Balcón", "BalcÃ³n"}, {"BalcÃ³n", "Balcón"}, {"Balcón", "Balc√≥n"}, {"Зал", "Р—Р°Р»"},
	} {
		for _, format := range []string{"section,seat\n\"%s\",1", "section,seat,price_level\nS,1,\"%s\""} {
			local := newLocalInventory(t)
			original, resaved := fmt.Sprintf(format, names[0]), fmt.Sprintf(format, names[1])
			requireValue(local.importText(original))
			_, err := local.importText(resaved)
			if err == nil || !strings.Contains(err.Error(), "which the file omits") {
				t.Errorf("%q after %q: error = %v, expected the omitted spelling", resaved, original, err)
			}
		}
	}
}

func TestSimilarNamesOfOneFileAreDistinct(t *testing.T) {
	local := newLocalInventory(t)
	const firstLines = "section,seat,price_level\n2.1,1,2.1\n10,1,10\n7:30,1,7:30\n"
	requireValue(local.importText(firstLines))
	requireValue(local.importText(firstLines + "2.10,1,2.10"))
	requireValue(local.importText("section,seat,price_level\n100,1,100\n1,1,1\n7:30 PM,1,7:30 PM"))
}

func TestSeatWithAWronglyDecodedRowAndAConvertedNumberIsRejected(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText("section,row,seat\nS,Б,01"))
	_, err := local.importText("section,row,seat\nS,Р‘,1")
	if err == nil || !strings.Contains(err.Error(), "which the file omits") {
		t.Errorf("error = %v, expected the omitted spelling", err)
	}
}
