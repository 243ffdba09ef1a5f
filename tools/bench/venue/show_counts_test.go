package venue

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestCountsOfSectionsAndLevelsEqualThoseOfClasses(t *testing.T) {
	const format = `{"price_levels":[{"price_level":"P0","held":%d}],
		"sections":[{"held":%d,"classes":[{"price_level":"P0","held":1}]}]}`
	layout := Layout{SectionsPerShow: 1, PriceLevelCount: 1, PriceLevelsPerSection: 1}
	for heldCounts, isValid := range map[[2]int]bool{{1, 1}: true, {2, 1}: false, {1, 2}: false} {
		var show reservation.ShowAvailability
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, format, heldCounts[0], heldCounts[1]), &show))
		if _, err := layout.ListPriceRanges(&show); (err == nil) != isValid {
			t.Errorf("the held counts %v of the level and the section give the error %v", heldCounts, err)
		}
	}
}
