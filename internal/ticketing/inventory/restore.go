package inventory

import (
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
)

// PausedShowsFileName is the file in each restored directory that lists the shows which the restore has paused.
const PausedShowsFileName = "paused-shows.txt"

// ApplyPromotion pauses every open sale as an operator would, because a standby region may lack the last sales. An
// unfinished import then opens no sale either.
func (m *Machine) ApplyPromotion() {
	for _, id := range m.PauseOpenSales() {
		m.recordAdministration(new(reservation.NewSetSaleState(id, reservation.SalePaused)), 0)
	}
	for index := range m.shows.header.get(0).EntryEnd {
		if show := m.shows.entries.get(index + 1); show.SaleState == uint32(reservation.SalePaused) {
			m.recordOperatorPause(new(reservation.NewSetSaleState(show.ID, reservation.SalePaused)))
		}
	}
}

// FinishRestore implements packlog.Restorer. It pauses every open sale, because the sales after the backup are lost.
func (m *Machine) FinishRestore() packlog.RestoreReport {
	var showIDs []string
	for _, id := range m.PauseOpenSales() {
		showIDs = append(showIDs, fmt.Sprint(id))
	}
	message, list := fmt.Sprintf("Paused sales: %d.", len(showIDs)), strings.Join(showIDs, ",")
	if len(showIDs) > 0 {
		message += fmt.Sprintf("\nReconcile later payments, and then reopen exactly these, which %s in each "+
			"directory lists too:\n  packlog sale open --show %s", PausedShowsFileName, list)
	}
	return packlog.RestoreReport{Message: message, FileName: PausedShowsFileName, FileContent: list + "\n"}
}
