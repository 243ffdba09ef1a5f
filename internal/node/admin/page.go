package admin

import (
	"context"
	"embed"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

//go:embed page
var pageFiles embed.FS

const sectionsTimeout = 3 * time.Second

func (h *Handler) addPageRoutes(isPermitted func(credentials.Role) bool) {
	for pattern, name := range map[string]string{"/{$}": "index.html", "/page.css": "page.css", "/page.js": "page.js"} {
		h.AddRoute("GET "+pattern, isPermitted, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			http.ServeFileFS(writer, request, pageFiles, "page/"+name)
		})
	}
}

// serveSections returns a seat map without the states of its seats. It adds nothing to the log.
func (h *Handler) serveSections(writer http.ResponseWriter, request *http.Request) {
	show, err := strconv.ParseUint(request.PathValue("show"), 10, 32)
	if err != nil {
		http.Error(writer, fmt.Sprintf("show is %q, expected a 32-bit number", request.PathValue("show")),
			http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), sectionsTimeout)
	defer cancel()
	answer, err := h.options.ReadState(ctx, stateread.Query{Kind: stateread.KindSectionCounts, Show: uint32(show)})
	switch {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case answer.Status != reservation.StatusOK:
		http.Error(writer, fmt.Sprintf("show %d does not exist", show), http.StatusNotFound)
	default:
		writeJSON(writer, answer.SeatMap)
	}
}
