package seatimport

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

const rankingHeader = "section,seat,price_level,section_rank,section_group\n"

func TestHoldInShowFollowsTheImportedRankings(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText(rankingHeader + "A,1,Gold,,upper\nB,1,Gold,3,lower\nB,2,Silver,,\nC,1,Gold,2,\n"))
	requireValue(local.overwriteWithText(rankingHeader + "B,1,,1.0,\nC,1,,,upper\n")) // Empty cells keep their parts.
	for number, test := range []struct {
		search        client.ShowSearch
		section, seat uint32
		rejection     reservation.Status
	}{
		{search: client.ShowSearch{PriceLevels: []string{"Gold", "Silvr"}}, rejection: reservation.StatusClassNotFound},
		{search: client.ShowSearch{PriceLevels: []string{}}, rejection: reservation.StatusInvalidValue},
		{search: client.ShowSearch{SectionGroup: "uper"}, rejection: reservation.StatusSectionNotFound},
		{search: client.ShowSearch{PriceLevels: []string{"Silver", "Gold"}}, section: 1},
		{search: client.ShowSearch{SectionGroup: "upper"}, section: 2},
		{search: client.ShowSearch{SectionRange: &client.SectionRange{}}},
		{search: client.ShowSearch{SectionGroup: "lower"}, section: 1, seat: 1},
		{rejection: reservation.StatusTemporarilyHeld},
	} {
		id := reservation.ID{1, byte(number)}
		test.search.Show, test.search.Quantity = testShow, 1
		seats, _, err := local.HoldInShow(t.Context(), test.search, id, id, 0)
		if client.GetRejectionStatus(err) != test.rejection || seats.Section != test.section ||
			seats.Seat != test.seat {
			t.Errorf("got %+v and error %v, expected %+v", seats, err, test)
		}
	}
}

func TestInvalidRankingsAreRejected(t *testing.T) {
	for lines, expected := range map[string]string{
		"A,1,,1,\nA,2,,2,":         "line 3: section_rank is 2",
		"A,1,,,x\nA,2,,,y":         `line 3: section_group is "y"`,
		"A,1,,,lower\nB,1,,,Lower": "use one spelling",
		"A,1,,0,":                  "expected a whole number from 1",
		"A,1,,,seventeen_bytes__":  "the limit is 16",
	} {
		_, err := Parse(strings.NewReader(rankingHeader+lines), ParseOptions{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", lines, err, expected)
		}
	}
}
