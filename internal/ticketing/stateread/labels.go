package stateread

import (
	"context"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
)

// SeatAddress is a show ID, a section ID and a seat index.
type SeatAddress [3]uint32

// LabelsPerSeat is the number of Answer.Labels for each of Query.Seats: its section, row and seat.
const LabelsPerSeat = 3

func readLabels(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	answer.Labels = make([]string, 0, LabelsPerSeat*len(query.Seats))
	for seats := query.Seats; len(seats) > 0; {
		var step []SeatAddress
		err := state.readInventory(ctx, func(machine *inventory.Machine, head packlog.PrepareInfo) {
			if query.acceptsState(machine, head) {
				step = seats[:min(len(seats), layoutStepSeatCount)]
			}
			for _, seat := range step {
				section, row, name := machine.ReadLabels(seat[0], seat[1], seat[2])
				answer.Labels = append(answer.Labels, section, row, name)
			}
		})
		if err != nil {
			return err
		}
		if step == nil {
			time.Sleep(commitPollInterval)
		}
		seats = seats[len(step):]
	}
	return nil
}

func readShowLabels(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	labelCopy, historyID := &inventory.LabelCopy{Show: query.Show}, state.GetHistoryID()
	for isAtEnd := false; !isAtEnd; labelCopy.EncodeStep() {
		err := state.readInventory(ctx, func(machine *inventory.Machine, _ packlog.PrepareInfo) {
			isAtEnd = machine.AdvanceLabelCopy(labelCopy)
		})
		if err != nil {
			return err
		}
	}
	if labelCopy.Labels != nil && state.GetHistoryID() == historyID {
		answer.ShowLabels, labelCopy.Labels.HistoryID = labelCopy.Labels, historyID
	}
	return nil
}
