package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestGoClientSellsAnOrderInAPresale(t *testing.T) {
	t.Parallel()
	d, ctx := deployCluster(t, 3, 1), t.Context()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	admin, sales, presale := d.connectClient("admin"), d.connectClient("sales"), reservation.ClassName{'p'}
	_, err := admin.ApplyAll(ctx, reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 200))
	require.NoError(t, err)
	var classes []reservation.Class
	for index := range uint32(reservation.MaxPriceLevelCount) {
		class := reservation.Class{Allocation: presale, PriceLevel: reservation.ClassName{'0' + byte(index)}}
		seats := reservation.Seats{Show: 1, Seat: 2 * index, Quantity: 2}
		_, err = admin.Apply(ctx, reservation.NewSetSeatClass(seats, class, false))
		require.NoError(t, err)
		classes = append(classes, class)
	}
	require.NoError(t, admin.SetAllocationState(ctx, 1, presale, reservation.SaleOpen))

	order, lastClass := reservation.NewID(), classes[len(classes)-1]
	search := reservation.NewHoldBestAvailableInSections(1, []uint32{0}, 2, order, order, 600)
	for _, misspelled := range []reservation.Class{
		{Allocation: presale, PriceLevel: reservation.ClassName{'~'}}, {Allocation: reservation.ClassName{'~'}},
	} {
		_, _, err = sales.ApplyFirst(ctx, reservation.CombineWithClasses(search, classes[0], misspelled)...)
		if client.GetRejectionStatus(err) != reservation.StatusClassNotFound {
			t.Fatalf("a search with class %v has error %v, expected class_not_found", misspelled, err)
		}
		requireText(t, err.Error(), `"~"`)
	}
	expectTwoSeats := func(result reservation.Result, err error) {
		t.Helper()
		if err != nil || result.Status != reservation.StatusOK || result.Quantity != 2 {
			t.Fatalf("got result %+v and error %v, expected ok for 2 seats", result, err)
		}
	}
	search = reservation.CombineWithClasses(search, lastClass, classes[0], reservation.Class{})
	_, held, err := sales.ApplyFirst(ctx, search...)
	expectTwoSeats(held, err)
	heldClasses, err := sales.GetSeatClasses(ctx, 1, 0, held.Seat, 1)
	if err != nil || heldClasses[0] != lastClass {
		t.Fatalf("got classes %v and error %v, expected %v", heldClasses, err, lastClass)
	}
	expectTwoSeats(sales.ReleaseReservation(ctx, order))
	expectTwoSeats(sales.Apply(ctx, search[1].WithAttempt(1)))
	expectTwoSeats(sales.ExtendReservation(ctx, order, 900))
	expectTwoSeats(sales.ConfirmReservation(ctx, order))
	expectTwoSeats(sales.RefundReservation(ctx, order))

	seats := reservation.Seats{Show: 2, Quantity: 1}
	_, err = admin.ApplyAll(ctx, reservation.NewSetSaleState(1, reservation.SaleClosed),
		reservation.NewDeleteShow(1, false), reservation.NewCreateShow(2, 0), reservation.NewCreatePool(2, 0, 1),
		reservation.NewHold(seats, order, order, 0), reservation.NewConfirm(seats, order))
	require.NoError(t, err)
	_, err = sales.RefundReservation(ctx, order)
	if client.GetRejectionStatus(err) != reservation.StatusOperationIDRequired {
		t.Fatalf("the redelivered refund has error %v, expected operation_id_required", err)
	}
	d.compareStateHashes()
}
