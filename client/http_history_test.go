package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestImportLeavesAHistoryOnlyIfNoNodeServesIt(t *testing.T) {
	oldID, restoredID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	var servedIDs [3]atomic.Pointer[wire.HistoryID]
	var importedID atomic.Pointer[wire.HistoryID]
	config := Config{OnHistoryChange: func(_, _ [16]byte) {}}
	for index := range servedIDs {
		servedIDs[index].Store(&restoredID)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			id := servedIDs[index].Load()
			writer.Header().Set(historyheader.Name, historyheader.FormatValue(*id))
			if expected := request.Header.Get(historyheader.Name); expected != "" && expected != id.String() {
				writer.WriteHeader(http.StatusMisdirectedRequest)
			} else if request.Method == http.MethodPost {
				importedID.Store(id)
			}
			_, _ = io.WriteString(writer, "{}")
		}))
		t.Cleanup(server.Close)
		config.Addresses = append(config.Addresses, server.Listener.Addr().String())
	}
	httpClient, err := NewHTTPClient(config)
	require.NoError(t, err)
	defer httpClient.Close()
	_, err = httpClient.GetShowJSON(t.Context(), 1)
	require.NoError(t, err)
	requireSecondImportIn := func(expectedID wire.HistoryID) {
		t.Helper()
		_, err := httpClient.ImportManifest(t.Context(), 1, strings.NewReader(""), nil)
		require.ErrorIs(t, err, ErrNotApplied, "")
		_, err = httpClient.ImportManifest(t.Context(), 1, strings.NewReader(""), nil)
		require.NoError(t, err)
		if id := *importedID.Load(); id != expectedID {
			t.Fatalf("history %s has the import, expected %s", id, expectedID)
		}
	}

	httpClient.addressIndex.Store(0)
	servedIDs[0].Store(&oldID)
	servedIDs[1].Store(&oldID)
	requireSecondImportIn(restoredID)
	servedIDs[2].Store(&oldID)
	requireSecondImportIn(oldID)
}
