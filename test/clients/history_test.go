package clients

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func respondInHistory(id wire.HistoryID, respond http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(historyheader.Name, historyheader.FormatValue(id))
		respond(writer, request)
	}
}

// requireHistory answers a request that does not name id with a final error.
func requireHistory(id wire.HistoryID, respond http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if value := request.Header.Get(historyheader.Name); value != historyheader.FormatValue(id) {
			respondWithError(400, fmt.Sprintf("history_%s_expected_%s", value, id), "not_applied")(writer, request)
			return
		}
		respondInHistory(id, respond)(writer, request)
	}
}

func TestClientNeverReturnsToAReplacedHistory(t *testing.T) {
	type script = []http.HandlerFunc
	firstID, restoredID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	forkID := wire.NewForkHistoryID(3<<20, firstID, 0)
	success, rejection := respondWithResult(200, "ok"), respondWithResult(409, "sold_out")
	refusal := respondWithError(421, historyheader.ErrorCode, "not_applied")
	oldRefusal := respondInHistory(firstID, refusal)
	formatFeed := func(offset string) http.HandlerFunc {
		return respondWithText(200, `{"offset":"`+offset+`","time":"2027-01-06T07:14:12Z","operation":"hold"}`+"\n"+
			`{"progress":true,"end":true}`+"\n")
	}
	applied, unknown := object{"result": object{"status": "ok"}}, object{"error": "unknown", "code": "sold_out"}
	changes := object{"result": object{"changes": []any{object{"offset": "b-5-0"}}}}
	steps := []struct {
		name, call string
		responses  script
		expected   object
	}{
		{"first history", "apply", script{respondInHistory(firstID, success)}, applied},
		{"request names the history", "apply", script{requireHistory(firstID, success)}, applied},
		{"fork", "apply", script{respondInHistory(forkID, success)}, applied},
		{"refusal is not applied", "apply", script{oldRefusal, oldRefusal, requireHistory(forkID, rejection)},
			object{"error": "rejected", "status": "sold_out"}},
		{"result of the replaced history", "apply",
			script{respondInHistory(firstID, success), requireHistory(forkID, rejection)}, unknown},
		{"rejection of the replaced history", "apply",
			script{respondInHistory(firstID, rejection), requireHistory(forkID, success)}, applied},
		{"result without a history", "apply", script{success, requireHistory(forkID, rejection)}, unknown},
		{"feed", "read_changes", script{oldRefusal, respondInHistory(firstID, formatFeed("a-5-0")),
			formatFeed("a-5-0"), requireHistory(forkID, formatFeed("b-5-0"))}, changes},
		{"restore", "apply",
			script{respondInHistory(restoredID, refusal), requireHistory(restoredID, success)}, applied},
		{"abandoned history", "apply", script{oldRefusal, requireHistory(restoredID, success)}, applied},
		{"fork from before the restore", "apply",
			script{respondInHistory(forkID, refusal), requireHistory(forkID, success)}, applied},
		{"return to the restored history", "apply",
			script{respondInHistory(restoredID, refusal), requireHistory(restoredID, success)}, applied},
		{"restore during a feed", "read_changes", script{respondInHistory(wire.HistoryID{4}, refusal),
			requireHistory(wire.HistoryID{4}, formatFeed("b-5-0"))}, changes},
	}
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		for _, step := range steps {
			t.Log(step.name)
			arguments := object{"event": newHold()}
			if step.call == "read_changes" {
				arguments = object{"show": 1, "start": "oldest"}
			}
			node.replaceScript(step.responses...)
			d.expectAnswer(t, step.call, arguments, step.expected)
		}
	})
}

func TestRehearsalAtOneAddressCapturesNoClientWithoutAPinnedCluster(t *testing.T) {
	firstID, rehearsalID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		var isDown atomic.Bool
		var refusalCount atomic.Int32
		original := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
			if isDown.Load() && refusalCount.Load() < 3 {
				closeConnection(writer, request)
			}
			respondInHistory(firstID, serveCall)(writer, request)
		})
		reused := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case !isDown.Load():
				respondInHistory(firstID, serveCall)(writer, request)
			case request.Header.Get(historyheader.Name) == historyheader.FormatValue(firstID):
				refusalCount.Add(1)
				refusal := respondWithError(421, historyheader.ErrorCode, "not_applied")
				respondInHistory(rehearsalID, refusal)(writer, request)
			default:
				t.Errorf("the rehearsal gets %s", request.URL.Path)
				respondInHistory(rehearsalID, serveCall)(writer, request)
			}
		})
		d := startDriver(t, current, endpoints{httpAddresses: append(original, reused...)})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		for call, arguments := range writeAndFeedCalls {
			refusalCount.Store(0)
			isDown.Store(true)
			d.expectAnswer(t, call, arguments, object{})
		}
	})
}

// A forced quorum of a disk without metadata begins a history with another root in the same cluster.
func TestClientWithAPinnedClusterFollowsANewRootBesideADeadNode(t *testing.T) {
	firstID, laterID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		var hasForked atomic.Bool
		var survivor atomic.Pointer[string]
		addresses := startNodes(t, 2, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == "/v1/gateways" && !hasForked.Load():
				respondWithText(200, `{"cluster_id":"1","own_address":"","gateways":[]}`)(writer, request)
			case !hasForked.Load():
				respondInHistory(firstID, serveCall)(writer, request)
			case request.Host != *survivor.Load():
				closeConnection(writer, request)
			case request.Header.Get(historyheader.Name) == historyheader.FormatValue(firstID):
				refusal := respondWithError(421, historyheader.ErrorCode, "not_applied")
				respondInHistory(laterID, refusal)(writer, request)
			default:
				respondInHistory(laterID, serveCall)(writer, request)
			}
		})
		survivor.Store(&addresses[0])
		d := startDriver(t, current, endpoints{httpAddresses: addresses, silenceTimeout: maxSilenceTimeout})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		hasForked.Store(true)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	})
}
