package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestBorrowedRateRefusesNoConfirmationByLabel(t *testing.T) {
	t.Parallel()
	d, manifestPath := deployCluster(t, 3, 1), filepath.Join(t.TempDir(), "venue.csv")
	manifest := "section,row,first_seat,last_seat,price_level\n"
	for row := range 100 {
		manifest += fmt.Sprintf("Stalls,R%d,1,50,L%d\n", row, row%3)
	}
	require.NoError(t, os.WriteFile(manifestPath, []byte(manifest+"Circle,R1,1,50,L0\n"), 0o600))
	order, sales := reservation.NewID(), d.connectClient("sales")
	for _, show := range []uint32{1, 2} {
		d.runCommand(0, "import", manifestPath, "--show", fmt.Sprint(show))
		_, err := sales.Hold(t.Context(), reservation.Seats{Show: show, Section: 1, Quantity: 1}, order, order, 600)
		require.NoError(t, err)
	}
	d.runCommand(0, "credentials", "set", "sales", "--max-rate", "5")
	d.waitUntilHealthy()
	d.waitForResponse(http.StatusOK, "sales", "GET /v1/shows/1/sections/Stalls/seats?limit=4096")
	// The first batch of the read is ordinary debt of about 11 s. The borrowed one exceeds 100 s.
	event := fmt.Sprintf(`"operation":"confirm","section":"Circle","row":"R1","seat":"1","reservation_id":"%s"`, order)
	body := fmt.Sprintf(`{"events":[{%s,"show":1,"linked":true},{%[1]s,"show":2}]}`, event)
	waitUntil(t, func() error {
		response := d.openHTTP("sales", "POST /v1/requests", body)
		if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
			return fmt.Errorf("the confirmation gets status %d, expected 200", response.StatusCode)
		}
		return nil
	})
}
