package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker"
)

const (
	// seatMapInterval is the mean time between two checked maps, and between two checked counts.
	seatMapInterval = 100 * time.Millisecond
	// refreshFraction of the checked maps are the changes since the node's previous one.
	refreshFraction = 0.75
)

func (options *Options) hasReaders() bool { return options.Workload.Readers.GetRate() > 0 }

// startSamplingReads reads maps and counts for the checker from each node that the readers use. The generator does not
// decode its own, which would allocate and take more CPU time than the node needs to serve them.
func (c *coordinator) startSamplingReads(ctx context.Context) (stopSampling func(), err error) {
	var tasks periodicTasks
	var nodes []*client.HTTPClient
	stopSampling = func() {
		tasks.stopTasks()
		for _, node := range nodes {
			node.Close()
		}
	}
	for index, address := range c.cluster.httpAddresses {
		config := client.Config{Addresses: []string{address}, CredentialFile: c.cluster.credentialPath}
		config.DisableDiscovery = true
		node, err := client.NewHTTPClient(config)
		if err != nil {
			stopSampling()
			return nil, err
		}
		nodes = append(nodes, node)
		random := rand.New(rand.NewPCG(c.workload.Seed, uint64(index)))
		var previous *reservation.SeatMap
		tasks.addTask(ctx, seatMapInterval*time.Duration(len(c.cluster.httpAddresses)), func(ctx context.Context) {
			if c.workload.Readers.SeatMapsPerS > 0 {
				previous = c.sampleSeatMap(ctx, node, previous, random)
			}
			if c.workload.Readers.ShowReadsPerS > 0 {
				c.sampleShowCounts(ctx, node, random.Uint32N(uint32(c.workload.Inventory.ShowCount)))
			}
		})
	}
	return stopSampling, nil
}

// sampleSeatMap refreshes previous or reads another show, and passes the map to the checker. It returns that map, or
// nil after a failure, which the readers measure.
func (c *coordinator) sampleSeatMap(
	ctx context.Context, node *client.HTTPClient, previous *reservation.SeatMap, random *rand.Rand,
) *reservation.SeatMap {
	read := checker.SeatMapRead{Sent: eventloop.ReadClock()}
	show := c.cluster.firstShow + random.Uint32N(uint32(c.workload.Inventory.ShowCount))
	var err error
	if previous != nil && random.Float64() < refreshFraction {
		show = previous.Show
		read.SeatMap, err = node.RefreshSeatMap(ctx, previous)
	} else {
		read.SeatMap, err = node.GetSeatMap(ctx, show)
	}
	if err != nil {
		return nil
	}
	read.Completed, read.FirstSeat = eventloop.ReadClock(), (show-c.cluster.firstShow)*c.pipeline.shape.SeatsPerShow
	c.pipeline.enqueueTask(c.pipeline.checkStage, func() { c.pipeline.checker.AddSeatMap(read) })
	return read.SeatMap
}

func (c *coordinator) sampleShowCounts(ctx context.Context, node *client.HTTPClient, showIndex uint32) {
	read := checker.ShowCountsRead{Sent: eventloop.ReadClock(), FirstSeat: showIndex * c.pipeline.shape.SeatsPerShow}
	availability, err := node.GetShowAvailability(ctx, c.cluster.firstShow+showIndex)
	if err != nil {
		return
	}
	layout := venue.NewLayout(c.workload.Inventory, c.cluster.firstShow)
	read.Completed = eventloop.ReadClock()
	read.Counts, err = layout.ListPriceRanges(availability)
	c.pipeline.enqueueTask(c.pipeline.checkStage, func() {
		if err != nil {
			c.pipeline.checker.GetResult().AddViolation(checker.CheckRealTime, "the counts of show %d %v",
				availability.Show, err)
		} else {
			c.pipeline.checker.AddShowCounts(read)
		}
	})
}
