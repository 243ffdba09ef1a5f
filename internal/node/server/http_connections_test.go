package server

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

func TestHTTPConnectionsBorrowOnlyUnusedClientDescriptors(t *testing.T) {
	clients := &eventloop.Listener{}
	budget := &httpConnectionBudget{clients: clients, clientLimit: 10, reservedCount: 2, maxCount: 8}
	acquireAll := func() (count int) {
		for budget.TryAcquire() {
			count++
		}
		return count
	}
	clients.AdjustConnectionCount(7)
	if count := acquireAll(); count != 2+3 {
		t.Fatalf("%d HTTP connections beside 7 clients, expected 5", count)
	}
	clients.AdjustConnectionCount(-7)
	if count := acquireAll(); count != 3 {
		t.Fatalf("%d more HTTP connections without clients, expected 3", count)
	}
	for range 8 {
		budget.Release()
	}
	if count := clients.AdjustConnectionCount(0); count != 0 {
		t.Fatalf("%d client descriptors remain borrowed, expected 0", count)
	}
}
