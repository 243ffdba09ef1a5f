// Command webhook sells seats of show 1 through a payment webhook: to an order that is paid twice, and to one whose
// payment arrives too late. docs/guide/checkout.md explains it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// payment is the notification that the provider has authorized a payment.
type payment struct {
	ID, OrderID reservation.ID
	Show        uint32
}

// handlePayment runs for each delivery of the webhook. After an error, the provider must deliver it again.
func handlePayment(ctx context.Context, c *client.Client, provider *paymentProvider, p payment) error {
	if provider.isSettled(p.ID) {
		return nil
	}
	_, err := c.ConfirmPayment(ctx, p.Show, p.OrderID, p.ID)
	switch {
	case err == nil:
		return provider.capturePayment(p.ID)
	case errors.Is(err, client.ErrNotApplied):
		return provider.voidPayment(p.ID, client.GetRejectionStatus(err))
	default:
		return err
	}
}

// paymentProvider simulates a provider whose every other request fails, so that each webhook is redelivered.
type paymentProvider struct {
	settlements  map[reservation.ID]string
	requestCount int
}

var errProviderUnavailable = errors.New("the payment provider is unavailable")

func (p *paymentProvider) isSettled(id reservation.ID) bool { return p.settlements[id] != "" }

func (p *paymentProvider) capturePayment(id reservation.ID) error {
	return p.settlePayment(id, "captured")
}

func (p *paymentProvider) voidPayment(id reservation.ID, reason reservation.Status) error {
	return p.settlePayment(id, fmt.Sprintf("voided (%v)", reason))
}

func (p *paymentProvider) settlePayment(id reservation.ID, settlement string) error {
	if p.requestCount++; p.requestCount%2 == 1 {
		return errProviderUnavailable
	}
	p.settlements[id] = settlement
	return nil
}

// payOrder authorizes a new payment, and delivers its webhook until the handler succeeds.
func payOrder(ctx context.Context, c *client.Client, provider *paymentProvider, name string, order reservation.ID) {
	authorized := payment{ID: reservation.NewID(), OrderID: order, Show: 1}
	deliveryCount := 1
	for ; handlePayment(ctx, c, provider, authorized) != nil; deliveryCount++ {
		if deliveryCount == 10 {
			log.Fatalf("%s is undecided after %d deliveries", name, deliveryCount)
		}
	}
	fmt.Printf("%s: %s at delivery %d\n", name, provider.settlements[authorized.ID], deliveryCount)
}

func runSales(ctx context.Context, addresses []string) error {
	c, err := client.Connect(ctx, client.Config{Addresses: addresses})
	if err != nil {
		return err
	}
	defer c.Close()
	paidOrder, cancelledOrder := reservation.NewID(), reservation.NewID()
	for _, order := range []reservation.ID{paidOrder, cancelledOrder} {
		_, _, err := c.HoldInShow(ctx, client.ShowSearch{Show: 1, Quantity: 2}, order, reservation.NewID(), 600)
		if err != nil {
			return err
		}
	}
	cancellation := reservation.NewReleaseReservation(cancelledOrder).WithShow(1).WithOperationID(cancelledOrder)
	if _, err := c.ApplyEvent(ctx, cancellation); err != nil {
		return err
	}
	provider := &paymentProvider{settlements: map[reservation.ID]string{}}
	payOrder(ctx, c, provider, "first payment", paidOrder)
	payOrder(ctx, c, provider, "second payment of that order", paidOrder)
	payOrder(ctx, c, provider, "payment of a cancelled order", cancelledOrder)
	return nil
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: webhook GATEWAY_ADDRESS...")
	}
	if err := runSales(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}
