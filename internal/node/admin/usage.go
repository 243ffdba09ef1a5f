package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"os"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/platform/resourceusage"
)

const usagePath = "/v1/usage"

// AddUsageRoute serves the resource usage of this process and of its machine.
func (h *Handler) AddUsageRoute() {
	var sampler resourceusage.Sampler
	h.AddRoute("GET "+usagePath, credentials.Role.CanMonitor, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(sampler.TakeSample(os.Getpid())) // The caller may have left.
	})
}

// GetUsage returns the counters of a node, which start with the first call to its process.
func (c *Client) GetUsage(ctx context.Context, id config.NodeID) (counters resourceusage.Counters, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err = c.Call(ctx, id, http.MethodGet, usagePath, &counters)
	return counters, err
}
