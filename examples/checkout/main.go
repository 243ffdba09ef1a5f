// Command checkout buys the two best seats of show 2.
// docs/guide/tutorial.md creates that show.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: checkout GATEWAY_ADDRESS...")
	}
	if err := buySeats(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func buySeats(ctx context.Context, addresses []string) error {
	c, err := client.Connect(ctx, client.Config{Addresses: addresses})
	if err != nil {
		return err
	}
	defer c.Close()

	// Store the order ID before the hold: repeating the same call with it takes no seats twice.
	order, customer := reservation.NewID(), reservation.NewID()
	seats, _, err := c.HoldInShow(ctx, client.ShowSearch{Show: 2, Quantity: 2}, order, customer, 600)
	if err != nil {
		return err
	}
	// Authorize the payment here, and store this ID with it. Capture it after the confirmation.
	payment := reservation.NewID()
	sold, err := c.ConfirmPayment(ctx, seats.Show, order, payment)
	if err != nil {
		return err
	}
	fmt.Printf("%d seats from index %d are %v\n", sold.Quantity, seats.Seat, sold.State)
	return nil
}
