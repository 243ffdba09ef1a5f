package admin

import (
	"embed"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

//go:embed page
var pageFiles embed.FS

func (h *Handler) addPageRoutes(isPermitted func(credentials.Role) bool) {
	for pattern, name := range map[string]string{"/{$}": "index.html", "/page.css": "page.css", "/page.js": "page.js"} {
		h.AddRoute("GET "+pattern, isPermitted, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			http.ServeFileFS(writer, request, pageFiles, "page/"+name)
		})
	}
}
