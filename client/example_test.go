package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func Example() {
	addresses, stopCluster := startExampleCluster()
	defer stopCluster()

	ctx := context.Background()
	c, err := client.Connect(ctx, client.Config{Addresses: addresses})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	seats := reservation.Seats{Show: 1, Section: 0, Seat: 10, Quantity: 2}
	order, customer := reservation.NewID(), reservation.NewID()
	if _, err := c.Hold(ctx, seats, order, customer, 600); err != nil {
		log.Panic(err)
	}
	payment := reservation.NewID() // Store it with the payment's authorization.
	result, err := c.ConfirmPayment(ctx, seats.Show, order, payment)
	fmt.Println(result.Quantity, result.State, err)
	// Output: 2 sold <nil>
}

func ExampleOperations_Hold() {
	addresses, stopCluster := startExampleCluster()
	defer stopCluster()

	ctx := context.Background()
	c, err := client.Connect(ctx, client.Config{Addresses: addresses})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	seat := reservation.Seats{Show: 1, Section: 0, Seat: 10, Quantity: 1}
	for range 2 {
		_, err := c.Hold(ctx, seat, reservation.NewID(), reservation.NewID(), 0)
		switch status := client.GetRejectionStatus(err); {
		case err == nil:
			fmt.Println("held")
		case status != 0:
			fmt.Println("rejected:", status)
		case errors.Is(err, client.ErrOutcomeUnknown):
			fmt.Println("repeat the hold with the same reservation ID")
		default:
			fmt.Println("not applied:", err)
		}
	}
	// Output:
	// held
	// rejected: seat_held
}

func ExampleClient_SubmitAsync() {
	addresses, stopCluster := startExampleCluster()
	defer stopCluster()

	ctx := context.Background()
	c, err := client.Connect(ctx, client.Config{Addresses: addresses})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	// The requests are in flight together and are applied in this order.
	seat, order := reservation.Seats{Show: 1, Section: 0, Seat: 10, Quantity: 1}, reservation.NewID()
	payment, creditNote := reservation.NewID(), reservation.NewID()
	calls := []*client.Call{
		c.SubmitAsync(ctx, reservation.NewHold(seat, order, reservation.NewID(), 0)),
		c.SubmitAsync(ctx, reservation.NewConfirm(seat, order).WithOperationID(payment)),
		c.SubmitAsync(ctx, reservation.NewRefund(seat, order).WithOperationID(creditNote)),
	}
	for _, call := range calls {
		results, err := call.Wait()
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(results[0].Status, results[0].State)
	}
	// Output:
	// ok held
	// ok sold
	// ok free
}
