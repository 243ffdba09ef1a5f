package operations_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
	"github.com/palomar-seats/packlog/logclient"
)

const replacementSeed = 55

// replacement is an event log whose machines and stores are replaced. It waits only for a healthy status.
type replacement struct {
	*deployment
	random *rand.Rand
	voters []config.NodeID
	// store is the only element of archive_stores, or "". newStore returns its successor.
	store    string
	newStore func() string
	// load has every acknowledged event.
	load *appendLoad
}

// appendEvents makes each step begin with events that no earlier step has copied.
func (r *replacement) appendEvents() {
	load := r.startAppendLoad()
	for eventCount := 100 + r.random.IntN(2000); load.getEventCount() < eventCount; {
		load.waitForProgress()
	}
	load.stopClients()
	maps.Copy(r.load.events, load.events)
}

func (r *replacement) shuffleVoters() []config.NodeID {
	ids := slices.Clone(r.voters)
	r.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (r *replacement) replaceMachinesByTheRunbook() {
	for _, id := range r.shuffleVoters() {
		r.appendEvents()
		if filepath.Dir(r.store) == filepath.Dir(machineStore) {
			r.replaceMachine(id, r.store)
		} else {
			r.replaceMachine(id, "")
		}
	}
}

func (r *replacement) replaceMembers() {
	for _, id := range r.shuffleVoters() {
		r.appendEvents()
		successor := r.addLearner()
		r.waitUntilHealthy()
		r.changeMembers("promote", strconv.Itoa(successor.Index), "--demote", strconv.Itoa(id.Index))
		r.changeMembers("remove", strconv.Itoa(id.Index))
		r.killNode(id)
		r.voters[slices.Index(r.voters, id)] = successor
		r.waitUntilHealthy()
	}
}

func (r *replacement) replaceStore() {
	if r.store == "" {
		return
	}
	r.appendEvents()
	oldStore := r.store
	r.store = r.newStore()
	r.moveArchiveStore(r.store, r.shuffleVoters()...)
	r.runCommand(0, "archive", "remove", oldStore)
	for _, id := range r.voters {
		store := objectstore.Open(r.resolveStore(oldStore, id))
		names, _ := store.ListObjects() // An empty bucket does not exist.
		for _, name := range names {
			require.NoError(r.t, store.DeleteObject(name))
		}
	}
	r.waitUntilHealthy()
}

// resolveStore returns the path by which the test reaches the store at url of the replica id.
func (r *replacement) resolveStore(url string, id config.NodeID) string {
	if filepath.Dir(url) == filepath.Dir(machineStore) {
		return filepath.Join(r.machines[id].directory, filepath.Base(url))
	}
	return url
}

func TestEveryEventSurvivesTheReplacementOfAllMachinesAndStores(t *testing.T) {
	t.Parallel()
	for index, kind := range []string{"store on each machine", "shared store", "bucket", "no archive"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := &replacement{random: rand.New(rand.NewPCG(replacementSeed, uint64(index)))}
			newName := func() string { return fmt.Sprint("archive-", r.random.Uint32()) }
			var settings []string
			switch kind {
			case "store on each machine":
				r.newStore = func() string { return filepath.Dir(machineStore) + "/" + newName() }
			case "shared store":
				r.newStore = t.TempDir
			case "bucket":
				server := s3test.StartServer(t)
				r.newStore = func() string { return server.GetURL(newName()) }
			}
			if r.newStore != nil {
				r.store = r.newStore()
				settings = append(settings, getArchiveStoresSetting(r.store))
			}
			d, load := deployRecycledEventLog(t, settings...)
			r.deployment, r.voters, r.load = d, d.getReplicaIDs(), load
			steps := []func(){r.replaceMachinesByTheRunbook, r.replaceMembers, r.replaceStore}
			for _, stepIndex := range r.random.Perm(len(steps)) {
				steps[stepIndex]()
			}
			entries := d.readEventLog(logclient.Offset{})
			load.requireWholeLog(entries)
			if r.store != "" {
				for _, id := range r.voters {
					d.waitUntilSomeStoreHas(r.resolveStore(r.store, id), entries[len(entries)-1].Offset.String())
					d.requireStoreHasEvents(r.resolveStore(r.store, id), len(entries))
				}
			}
		})
	}
}
