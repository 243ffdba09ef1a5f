// Package packlog is a replicated, ordered, durable log for a deterministic state machine of yours.
//
// Clients send requests of 1 to 64 events of 128 bytes. A cluster of 3 to 6 replicas orders them, syncs them on a
// majority of disks, applies them on every replica, and returns one result of 32 bytes per event. A request that a
// client retries is applied once. The cluster keeps serving while a minority of its replicas is down,
// except after the restarts that "When service resumes" in docs/reference/guarantees.md lists.
//
// # Writing an application
//
// Implement the four methods of [StateMachine], with all state in the arrays and maps of package statestore:
//
//	type machine struct{ sum *statestore.Array[uint64] }
//
//	func (*machine) BeginPrepare(packlog.PrepareInfo)   {}
//	func (*machine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
//	func (*machine) ReloadState()                       {}
//
//	func (m *machine) ApplyBatch(batch packlog.Batch, results []byte) {
//		for index := range batch.GetEventCount() {
//			sum := m.sum.Mutate(0)
//			*sum += uint64(batch.GetEvent(index)[0])
//			binary.LittleEndian.PutUint64(packlog.GetResult(results, index), *sum)
//		}
//	}
//
// Describe it in an [Application], and pass that to packlognode.Main:
//
//	var application = &packlog.Application{
//		Name: "sum",
//		NewStateMachine: func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
//			return &machine{sum: statestore.NewArray[uint64](store, 1, 1)}, nil
//		},
//	}
//
//	func main() { packlognode.Main(application) }
//
// "go run . dev" now runs a local cluster, and "go run . --help" lists the commands that deploy, monitor, back up
// and restore one. A client in the same directory reaches it like this (errors omitted):
//
//	access, err := packlognode.LoadAccess(application, "", "")
//	client, err := logclient.Connect(ctx, access.Client)
//	results, err := client.Submit(ctx, logclient.Event{5})
//
// To read the state, submit an event whose result holds the value. [Application.AnswerQuery] serves larger answers.
//
// The directories examples/counter and examples/leases are complete programs with their tests. The second one
// finds values by key and expires them.
//
// # Packages
//
// This package has only the types that an application implements and uses. The others are:
//
//   - [github.com/palomar-seats/packlog/statestore]: the arrays and maps that hold the state.
//   - [github.com/palomar-seats/packlog/packlognode]: Main, and RunReplica and RunGateway for a process of your own.
//   - [github.com/palomar-seats/packlog/logclient]: Connect, Submit, and Subscribe to the change feed, which by
//     default has each applied event with its result.
//   - [github.com/palomar-seats/packlog/packlogtest]: a cluster inside a test, a fault simulator that finds
//     determinism errors, and a check that a new build replays an old log to the same results.
//
// # Determinism errors
//
// A result is acknowledged only once a majority of the replicas has computed it.
//
// Replicas also compare hashes of their arrays: about a second after the first events, then at
// intervals that double up to 5 minutes, and under heavy load at each regular checkpoint. After a difference their
// logs and the status command name the range of ops, and the arrays or the results that differ. A replica that a
// majority outvotes exits. If no majority can agree, the cluster answers no request and keeps its log: fix the state
// machine, and follow "No agreeing majority" in docs/reference/runbooks.md.
package packlog
