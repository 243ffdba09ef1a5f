package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// The names of the credentials that a local cluster with TLS has besides "admin".
const (
	limitedCredential = "limited" // Its clients exceed its rate.
	scopedCredential  = "scoped"  // It may not refund.
)

// startRestrictedClients adds the credentials whose requests are refused, and starts their clients.
func (f *injector) startRestrictedClients() {
	f.startCredentialClients(limitedCredential, "--max-rate", "50")
	if !f.load.isEventLog {
		f.startCredentialClients(scopedCredential, "--operations", "hold,confirm,release",
			"--shows", fmt.Sprint(f.load.getVenueShow()))
	}
}

func (f *injector) startCredentialClients(name string, flags ...string) {
	f.runCommand(f.binaryPath, append([]string{"credentials", "add", name, "--config", f.getPath("cluster.toml")},
		flags...)...)
	var credential endpoints
	f.setError(credential.loadCredential(f.getPath("credentials/clients/" + name + ".credential")))
	f.waitUntilHealthy()
	if f.err != nil {
		return
	}
	w, config := f.load, f.load.getClientConfig()
	config.CredentialFile = credential.credentialFile
	if !w.isEventLog {
		w.startVenueClients(config, name, credential.token)
		return
	}
	events := w.newGenerator()
	w.startWriter(writer{config, w.newClientIndex(), venueRequestRate, events, func() *request {
		return &request{Events: events.drawRequest(true), Credential: name}
	}})
}

// verifyChangeNames requires each change to name its sender and its class. An expiry and a snapshot name the creator
// of the reservation, which the target of a transfer inherits.
func (c *checker) verifyChangeNames() {
	// A reservation that has lost its seats may be created again, so the sender of any of its holds is accepted. In the
	// venue there is only one.
	creators := map[reservation.ID][]string{}
	for _, executed := range c.executions {
		sender := cmp.Or(executed.Credential, c.DefaultCredential)
		for _, change := range executed.changes {
			c.compareNames(change, sender)
			id := change.Event.ReservationID
			if change.Event.Operation == reservation.OperationTransfer {
				creators[change.Event.TargetReservationID] = slices.Clone(creators[id])
			} else if change.Event.Operation.IsHold() && change.Event.Section != markerSection {
				creators[id] = append(creators[id], sender)
			}
		}
	}
	for _, change := range c.Feed {
		if change.State == reservation.SeatExpired {
			c.compareNames(change, creators[change.Event.ReservationID]...)
		}
	}
	for _, taken := range c.Snapshots {
		for _, change := range taken.Seats {
			if compareOffsets(taken.Next, c.FeedEnd) <= 0 {
				c.compareNames(change, creators[change.Event.ReservationID]...)
			}
		}
	}
}

func (c *checker) compareNames(change client.Change, credentials ...string) {
	var allocation, level string
	if change.Event.Section >= firstVenueSection {
		allocation, level = "public", getPriceLevel(change.Event.Section, change.Event.Seat).String()
	}
	hasClass := change.Allocation == allocation && change.PriceLevel == level
	if !hasClass || !slices.Contains(credentials, change.Credential) {
		c.addViolation(checkFeedNames, "the change at %s names %q, %q and %q, expected one of %q, %q and %q",
			change.Offset, change.Credential, change.Allocation, change.PriceLevel, credentials, allocation, level)
	}
}
