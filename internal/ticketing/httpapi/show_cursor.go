package httpapi

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// restrictShowCursor advances a jsonapi.ShowPage.NextCursor, which is the ID of a show, to the next show in the scope
// of principal. It returns 0 if there is none.
func restrictShowCursor(principal credentials.Principal, cursor uint32) uint32 {
	shows := principal.GetPolicy().Shows
	if len(shows) == 0 || cursor == 0 {
		return cursor
	}
	shows = slices.DeleteFunc(slices.Clone(shows), func(show uint32) bool { return show < cursor })
	if len(shows) == 0 {
		return 0
	}
	return slices.Min(shows)
}
