package interfaces

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/postgressink"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// BenchmarkPostgresSink copies a backlog of checkouts into a PostgreSQL server with default settings.
func BenchmarkPostgresSink(b *testing.B) {
	const sectionCount, seatCount = 40, 50_000
	database := pgtest.StartServer(b)
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{HasTLS: true})
	require.NoError(b, err)
	defer cluster.Close()
	access := cluster.GetClientConfig()
	session, err := client.Connect(b.Context(), access)
	require.NoError(b, err)
	defer session.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for section := range uint32(sectionCount) {
		events := []reservation.Event{reservation.NewCreateShow(1, 0),
			reservation.NewCreateSection(1, section, seatCount)}
		for seats := (reservation.Seats{Show: 1, Section: section}); seats.Seat < seatCount; {
			seats.Quantity = uint16(min(1+random.Uint32N(4), seatCount-seats.Seat))
			hold := reservation.NewHold(seats, reservation.NewID(), reservation.NewID(), 3600)
			copy(hold.UserData[:], hold.CustomerID[:])
			events = append(events, hold, reservation.NewConfirmReservation(hold.ReservationID))
			seats.Seat += uint32(seats.Quantity)
		}
		for request := range slices.Chunk(events, client.MaxEventCount) {
			_, err := session.ApplyAll(b.Context(), request...)
			require.NoError(b, err)
		}
	}
	config := postgressink.Config{
		Feed:        client.SubscribeConfig{TLSConfig: access.TLSConfig, Token: access.Token, StopsAtEnd: true},
		DatabaseURL: database.URL, Logger: slog.New(slog.DiscardHandler),
		Metrics: postgressink.NewMetrics(prometheus.NewRegistry()),
	}
	for _, node := range cluster.Config.Replicas {
		config.Feed.AdminAddresses = append(config.Feed.AdminAddresses, node.AdminAddress)
	}
	const changeCount = 2 * sectionCount * seatCount
	for b.Loop() {
		config.SchemaName += "s"
		require.NoError(b, postgressink.Run(b.Context(), config))
	}
	b.ReportMetric(float64(b.N*changeCount)/b.Elapsed().Seconds(), "changes/s")
	for name := config.SchemaName; name != ""; name = name[1:] {
		counts, err := database.QueryTexts(fmt.Sprintf(`SELECT count(state)::text FROM %[1]s.changes
			UNION ALL SELECT (2 * count(*))::text FROM %[1]s.tickets WHERE state = 'sold'`, name))
		if expected := fmt.Sprint(changeCount); !slices.Equal(counts, []string{expected, expected}) {
			b.Fatalf("got the counts %q and the error %v, expected %s", counts, err, expected)
		}
	}
}
