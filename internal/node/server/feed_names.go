package server

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// NameFinder is a state machine whose change records refer to names by key.
type NameFinder interface {
	// FindNames is safe for concurrent use. It returns nil if it lacks a name and has not executed op.
	FindNames(op uint64, keys []uint64) []string
}

func (n *ReplicaNode) serveFeedNames(writer http.ResponseWriter, request *http.Request) {
	host, err := n.getHost()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var keys []uint64
	op, err := strconv.ParseUint(request.PathValue("op"), 10, 64)
	for _, text := range request.URL.Query()[changestream.NameKeyParameter] {
		key, keyError := strconv.ParseUint(text, 10, 64)
		keys, err = append(keys, key), cmp.Or(err, keyError)
	}
	finder, hasNames := host.machine.(NameFinder)
	switch history := request.URL.Query().Get(changestream.HistoryParameter); {
	case err != nil:
		http.Error(writer, "invalid op or keys: "+err.Error(), http.StatusBadRequest)
	case !hasNames:
		http.Error(writer, "the changes of this application have no names", http.StatusNotFound)
	case history != host.storage.GetHistoryID().String():
		http.Error(writer, fmt.Sprintf("this replica does not have history %q", history), http.StatusConflict)
	default:
		names := finder.FindNames(op, keys)
		if names == nil {
			http.Error(writer, fmt.Sprintf("this replica has not executed op %d", op), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(writer).Encode(names) // It fails only if the caller has disconnected.
	}
}
