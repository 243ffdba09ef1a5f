package admin

import (
	"context"
	"embed"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/credentials"
	"github.com/palomar-seats/packlog/reservation"
)

//go:embed page
var pageFiles embed.FS

const (
	// maxPageSectionCount bounds the lookups that one refresh of the page logs.
	maxPageSectionCount = 256
	sectionsTimeout     = 3 * time.Second
)

func (h *Handler) addPageRoutes(isPermitted func(credentials.Role) bool) {
	for pattern, name := range map[string]string{"/{$}": "index.html", "/page.css": "page.css", "/page.js": "page.js"} {
		h.AddRoute("GET "+pattern, isPermitted, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			http.ServeFileFS(writer, request, pageFiles, "page/"+name)
		})
	}
}

type showReport struct {
	reservation.Show
	Sections []sectionReport `json:"sections"`
}

type sectionReport struct {
	reservation.Availability
	Name string `json:"name"`
}

// serveSections reads a show through this node's gateway.
func (h *Handler) serveSections(writer http.ResponseWriter, request *http.Request) {
	show, err := strconv.ParseUint(request.PathValue("show"), 10, 32)
	if err != nil {
		http.Error(writer, fmt.Sprintf("show is %q, expected a 32-bit number", request.PathValue("show")), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), sectionsTimeout)
	defer cancel()
	report, err := h.readShow(ctx, uint32(show))
	switch {
	case client.GetRejectionStatus(err) != 0:
		http.Error(writer, fmt.Sprintf("show %d does not exist", show), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writeJSON(writer, report)
	}
}

func (h *Handler) readShow(ctx context.Context, show uint32) (report *showReport, err error) {
	operations := client.NewOperations(h.options.Queries)
	report = &showReport{Sections: []sectionReport{}}
	if report.Show, err = operations.GetShow(ctx, show); err != nil {
		return nil, err
	}
	const eventsPerSection = 1 + reservation.LabelPartCount
	var events []reservation.Event
	for section := range min(report.SectionIDEnd, maxPageSectionCount) {
		labelEvents := reservation.NewLookupSectionLabel(show, section)
		events = append(append(events, reservation.NewLookupAvailability(show, section)), labelEvents[:]...)
	}
	results, err := operations.Read(ctx, events)
	if err != nil {
		return nil, err
	}
	for section := range len(results) / eventsPerSection {
		sectionResults := results[section*eventsPerSection:]
		if sectionResults[0].Status == reservation.StatusSectionNotFound {
			continue
		}
		if status := sectionResults[0].Status; status != reservation.StatusOK {
			return nil, fmt.Errorf("the lookup of section %d of show %d has status %s", section, show, status)
		}
		name := fmt.Sprintf("Section %d", section)
		if sectionResults[1].Status == reservation.StatusOK {
			name = reservation.JoinLabel(sectionResults[1:]).String()
		}
		report.Sections = append(report.Sections, sectionReport{sectionResults[0].GetAvailability(), name})
	}
	return report, nil
}
