package main

import (
	"cmp"
	"fmt"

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
	f.startCredentialClients(limitedCredential, "--max-rate", "100")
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
// of the reservation.
func (c *checker) verifyChangeNames() {
	compareNames := func(change client.Change, credential string) {
		var allocation, level string
		if change.Event.Section >= firstVenueSection {
			allocation, level = "public", getPriceLevel(change.Event.Section, change.Event.Seat).String()
		}
		if change.Credential != credential || change.Allocation != allocation || change.PriceLevel != level {
			c.addViolation(checkFeedNames, "the change at %s names %q, %q and %q, expected %q, %q and %q",
				change.Offset, change.Credential, change.Allocation, change.PriceLevel, credential, allocation, level)
		}
	}
	creators := map[reservation.ID]string{}
	for _, executed := range c.executions {
		for _, change := range executed.changes {
			compareNames(change, cmp.Or(executed.Credential, c.DefaultCredential))
			if executed.Credential != "" && change.Event.Operation.IsHold() {
				creators[change.Event.ReservationID] = executed.Credential
			}
		}
	}
	for _, change := range c.Feed {
		if change.State == reservation.SeatExpired {
			compareNames(change, cmp.Or(creators[change.Event.ReservationID], c.DefaultCredential))
		}
	}
	for _, taken := range c.Snapshots {
		for _, change := range taken.Seats {
			if compareOffsets(taken.Next, c.FeedEnd) <= 0 {
				compareNames(change, cmp.Or(creators[change.Event.ReservationID], c.DefaultCredential))
			}
		}
	}
}
