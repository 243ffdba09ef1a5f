package httpjson

import "net/http"

// GetHeader is http.Header.Get for a name that is canonical already.
func GetHeader(request *http.Request, canonicalName string) string {
	if values := request.Header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}
