package httpjson

import "net/http"

// RefuseCrossOriginWrites refuses a POST that a browser sends for a page of another origin. A listener without
// credentials would otherwise execute it, because a text/plain POST needs no CORS preflight.
func RefuseCrossOriginWrites(handler http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		WriteResponse(writer, nil, NewError(http.StatusForbidden, "forbidden",
			"cross-origin writes are refused: the Origin header is %q and the Sec-Fetch-Site header is %q",
			request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site")))
	}))
	protected := protection.Handler(handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header["Origin"] == nil && request.Header["Sec-Fetch-Site"] == nil { // No browser has sent it.
			handler.ServeHTTP(writer, request)
		} else {
			protected.ServeHTTP(writer, request)
		}
	})
}
