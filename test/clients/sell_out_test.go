package clients

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	sellOutSeatCount = 6000
	workersPerServer = 8
	// Between two faults, each server completes ordersPerPhase orders, and sells about seatsPerPhase seats.
	ordersPerPhase  = 60
	seatsPerPhase   = 100
	maxCallDuration = 2 * time.Second
)

func TestSellOutFromAllLanguagesUnderFaults(t *testing.T) {
	requireLanguage(t, "all")
	cluster := startCluster(t, 3)
	cluster.importShow(1, buildManifest(sellOutSeatCount))
	database, binaryPath := pgtest.StartServer(t), filepath.Join(t.TempDir(), "packlog")
	require.NoError(t, startCommand(t, "go", "build", "-o", binaryPath, "../../cmd/packlog").Wait())
	sinkArguments := []string{"sink", "postgres", "--config", cluster.ConfigPath, "--database-url", database.URL}
	sink := startCommand(t, binaryPath, sinkArguments...)

	// Every client starts on the gateway that will freeze, and must learn the others.
	var servers []*applicationServer
	for _, current := range implementations {
		d := startDriver(t, current, cluster.getEndpoints("sales", cluster.Config.Gateways[0]))
		servers = append(servers,
			&applicationServer{implementation: current, driver: d, sales: map[seatKey][]reservation.ID{}})
	}
	workers, ctx := errgroup.WithContext(t.Context())
	for index := range len(servers) * workersPerServer {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		workers.Go(func() error { return servers[index%len(servers)].sellUntilSoldOut(ctx, random) })
	}
	runPhase := func() {
		targetCounts := make([]int64, len(servers))
		for index, server := range servers {
			server.seatBudget.Add(seatsPerPhase)
			targetCounts[index] = server.orderCount.Load() + ordersPerPhase
		}
		for index, server := range servers {
			waitUntil(t, func() error {
				if count := server.orderCount.Load(); count < targetCounts[index] && ctx.Err() == nil {
					return fmt.Errorf("%s has %d orders, expected %d", server.name, count, targetCounts[index])
				}
				return nil
			})
		}
	}

	runPhase()
	require.NoError(t, cluster.Pause(firstGatewayID))
	runPhase()
	primaryIndex, err := cluster.Admin.FindPrimary(t.Context())
	require.NoError(t, err)
	require.NoError(t, cluster.Kill(config.NewReplicaID(primaryIndex)))
	runPhase()
	require.NoError(t, cluster.Resume(firstGatewayID)) // It now submits the attempts that the clients have abandoned.
	require.NoError(t, cluster.Restart(config.NewReplicaID(primaryIndex)))
	runPhase()
	waitForChange(t, database, "confirm")
	require.NoError(t, sink.Process.Kill())
	startCommand(t, binaryPath, sinkArguments...)
	for _, server := range servers {
		if server.command != nil {
			restartApplicationServer(t, server, cluster.getEndpoints("sales", cluster.Config.Gateways[0]))
		}
	}
	runPhase()
	// These abandoned attempts arrive when the show is sold out.
	require.NoError(t, cluster.Pause(firstGatewayID))
	for _, server := range servers {
		server.seatBudget.Store(sellOutSeatCount)
	}
	require.NoError(t, workers.Wait())
	require.NoError(t, cluster.Resume(firstGatewayID))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))

	sales := map[seatKey][]reservation.ID{}
	for _, server := range servers {
		t.Logf("%s: %d orders, %d redelivered, %d unknown outcomes, slowest call %v", server.name,
			server.orderCount.Load(), server.redeliveryCount.Load(), server.unknownOutcomeCount.Load(),
			server.maxCallDuration)
		if server.maxCallDuration > maxCallDuration {
			t.Errorf("a call of %s took %v, expected at most %v", server.name, server.maxCallDuration, maxCallDuration)
		}
		for seat, ids := range server.sales {
			sales[seat] = append(sales[seat], ids...)
		}
	}
	administrator := newGoDriver(t, cluster.getEndpoints("admin", cluster.Config.Gateways[0]))
	require.NoError(t, administrator.client.SetSaleState(t.Context(), 1, reservation.SaleClosed))
	compareSales(t, sales, "the cluster", readClusterSales(t, administrator.reader))
	waitForChange(t, database, "set_sale_state")
	compareSales(t, sales, "packlog.tickets",
		readDatabaseSales(t, database, "SELECT %s FROM packlog.tickets WHERE state = 'sold'"))
	compareSales(t, sales, "packlog.changes", readDatabaseSales(t, database, `SELECT %s FROM packlog.changes
		GROUP BY section_id, seat_index, reservation_id
		HAVING count(*) FILTER (WHERE operation = 'confirm') - count(*) FILTER (WHERE operation = 'refund') = 1`))
	if exits := cluster.GetUnexpectedExits(); len(exits) > 0 {
		t.Errorf("nodes have exited: %v", exits)
	}
}

func restartApplicationServer(t *testing.T, server *applicationServer, target endpoints) {
	server.driverMutex.Lock()
	defer server.driverMutex.Unlock()
	require.NoError(t, server.driver.process.Kill())
	server.driver = startDriver(t, server.implementation, target)
}

func startCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	return command
}

func waitForChange(t *testing.T, database *pgtest.Server, operation string) {
	waitUntil(t, func() error {
		operations, err := database.QueryTexts("SELECT DISTINCT operation::text FROM packlog.changes")
		if err == nil && !slices.Contains(operations, operation) {
			return fmt.Errorf("packlog.changes has the operations %v, expected %s too", operations, operation)
		}
		return err
	})
}

func readDatabaseSales(t *testing.T, database *pgtest.Server, queryFormat string) map[seatKey]reservation.ID {
	rows, err := database.QueryTexts(fmt.Sprintf(queryFormat, "concat_ws(' ', section_id, seat_index, reservation_id)"))
	require.NoError(t, err)
	sales := map[seatKey]reservation.ID{}
	for _, row := range rows {
		var seat seatKey
		var id string
		_, err = fmt.Sscan(row, &seat.SectionID, &seat.SeatIndex, &id)
		require.NoError(t, err)
		sales[seat], err = reservation.ParseID(id)
		require.NoError(t, err)
	}
	return sales
}

func readClusterSales(t *testing.T, reader *client.HTTPClient) map[seatKey]reservation.ID {
	sales := map[seatKey]reservation.ID{}
	for cursor := ""; ; {
		page, err := reader.ListReservations(t.Context(), 1, cursor, 1000)
		require.NoError(t, err)
		for _, listed := range page.Reservations {
			for _, ticket := range listed.Tickets {
				if ticket.State != reservation.SeatSold {
					t.Errorf("reservation %v has the stranded seat %+v", listed.ReservationID, ticket)
				}
				sales[seatKey{ticket.SectionID, ticket.SeatIndex}] = listed.ReservationID
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			return sales
		}
	}
}

func compareSales(t *testing.T, expected map[seatKey][]reservation.ID, name string, actual map[seatKey]reservation.ID) {
	if len(expected) != sellOutSeatCount || len(actual) != sellOutSeatCount {
		t.Errorf("the clients have %d sold seats and %s %d, expected %d", len(expected), name, len(actual),
			sellOutSeatCount)
	}
	for seat, id := range actual {
		if !slices.Equal(expected[seat], []reservation.ID{id}) {
			t.Errorf("%s has sold seat %+v to %v, but the clients to %v", name, seat, id, expected[seat])
		}
	}
}
