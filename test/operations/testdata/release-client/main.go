// Command release-client is built in the source tree of an earlier release, and so uses that release's Go client. It
// holds the seats of section 0 of a show in order until its standard input ends, and prints their number.
// Another reservation first holds and releases some of them.
//
// Usage: release-client CREDENTIAL_FILE SHOW ADDRESS...
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/credentials"
	"github.com/palomar-seats/packlog/reservation"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	credential, err := credentials.LoadClient(os.Args[1])
	exitOnError(err)
	show, err := strconv.Atoi(os.Args[2])
	exitOnError(err)
	ctx := context.Background()
	session, err := client.Connect(ctx,
		client.Config{Addresses: os.Args[3:], TLSConfig: credential.NewTLSConfig(), Token: credential.Token})
	exitOnError(err)

	var isStopping atomic.Bool
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		exitOnError(err)
		isStopping.Store(true)
	}()
	seats := reservation.Seats{Show: uint32(show), Quantity: 1}
	for ticks := time.Tick(5 * time.Millisecond); !isStopping.Load(); seats.Seat++ {
		<-ticks
		requireOK := func(result reservation.Result, err error) {
			if err != nil || result.Status != reservation.StatusOK {
				log.Panicf("seat %d has status %v and error %v, expected ok", seats.Seat, result.Status, err)
			}
		}
		if seats.Seat%8 == 0 {
			releasedID := reservation.NewID()
			requireOK(session.Hold(ctx, seats, releasedID, releasedID, 1800))
			requireOK(session.Extend(ctx, seats, releasedID, 2400))
			requireOK(session.Release(ctx, seats, releasedID))
		}
		id := reservation.NewID()
		requireOK(session.Hold(ctx, seats, id, id, 3600))
	}
	fmt.Print(seats.Seat)
}
