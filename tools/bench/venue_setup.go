package bench

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func (c *coordinator) getCatalog() venue.Catalog {
	return venue.NewCatalog(c.workload.Inventory, c.cluster.firstShow, c.workload.Seed)
}

// describeHistory returns the shape of the run's history. The coordinator's own requests are the last stream.
func (c *coordinator) describeHistory(layout venue.Layout) history.Shape {
	w := c.workload
	shape := history.Shape{
		SeatCount: int(layout.GetSeatCount()), ClientCount: w.Clients.Count,
		StreamCount: c.workers.getThreadCount() + 1,
		IsExclusive: c.cluster.local != nil || c.options.IsExclusive,
		SeatsPerRow: uint16(layout.SeatsPerRow), PriceRangeCount: uint8(layout.PriceLevelsPerSection),
		PriceLevelCount: uint8(layout.PriceLevelCount),
		HasHTTPClients:  w.Clients.CountHTTPClients() > 0 || w.Readers.CustomerListsPerS > 0,
		CustomerLimit:   layout.CustomerLimit, SeatsPerShow: layout.SectionsPerShow * layout.SeatsPerSection,
		LimitGroupSize: layout.LimitGroupSize,
	}
	for _, phase := range w.Phases {
		mix, checkout := phase.Traffic.OperationMix, phase.Traffic.Checkout
		shape.HasExpiry = shape.HasExpiry || phase.Traffic.HoldTimeoutS != 0
		if mix.HoldBestAvailable+mix.HoldInShow+mix.LookupAvailability > 0 || w.Readers.ShowReadsPerS > 0 ||
			checkout != nil && checkout.SecondShowFraction > 0 {
			shape.SeatsPerSection = int(layout.SeatsPerSection)
		}
	}
	if c.options.isEventLog() {
		shape.IsEventLog, shape.SeatCount, shape.SeatsPerSection, shape.HasExpiry = true, 1, 0, false
	}
	return shape
}

func (c *coordinator) createVenue(ctx context.Context, layout venue.Layout) (err error) {
	shape := c.describeHistory(layout)
	if c.pipeline, err = newPipeline(c.options, shape, c.restoreCPUs != nil); err != nil {
		return err
	}
	c.workers.sink.Store(&chunkSink{shape, c.pipeline.addChunk})
	streamIndex := uint32(shape.StreamCount - 1)
	if c.options.isEventLog() {
		// An event log has no venue, so the coordinator sends no request.
		c.pipeline.addChunk(&history.Chunk{StreamIndex: streamIndex, Watermark: history.EndOfStream})
		return c.startConsumers(ctx, layout)
	}
	config := client.Config{
		Addresses: c.cluster.addresses, CredentialFile: c.cluster.credentialPath, RequestTimeout: agreementTimeout,
		Transport: client.TransportTCP,
	}
	if c.venue, err = venue.Connect(ctx, config, layout, c.getCatalog(), streamIndex, c.pipeline.addChunk); err != nil {
		return err
	}
	// The consumers start after the catalog's sales, which they would only skip.
	if seatCount := c.workload.Inventory.Catalog.GetSeatCount(); seatCount > 0 && !c.options.IsNullServer {
		c.printProgress("Creating the catalog of %d seats", seatCount)
		if err := c.venue.CreateCatalog(ctx); err != nil {
			return err
		}
	}
	if err := c.startConsumers(ctx, layout); err != nil || c.options.IsNullServer {
		return err
	}
	if err := c.venue.CreateShows(ctx); err != nil {
		return err
	}
	if err := c.venue.SellSeats(ctx, c.workload.Inventory.InitialSoldFraction, c.workload.Seed); err != nil {
		return err
	}
	return c.waitForInitialSales(ctx)
}

// checkCatalog follows the last recorded request.
func (c *coordinator) checkCatalog(ctx context.Context) error {
	seatCount, differences, err := c.venue.CheckCatalog(ctx)
	if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	return c.pipeline.inspectChecker(ctx, func(streamingChecker *checker.Checker) {
		result := streamingChecker.GetResult()
		result.CatalogSeatCount = seatCount
		for _, difference := range differences {
			result.AddViolation(checker.CheckSeatState, "%s", difference)
		}
	})
}
