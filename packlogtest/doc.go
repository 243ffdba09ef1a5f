// Package packlogtest tests a [packlog.Application] with "go test", in three ways.
//
// [Simulate] runs the state machine in simulated clusters under crashes, partitions, disk faults and wrong clocks,
// and names each determinism error that it finds. It needs only a generator of events:
//
//	func TestSimulation(t *testing.T) {
//		packlogtest.Simulate(t, application, packlogtest.SimulationOptions{
//			GenerateEvent: func(random *rand.Rand, event []byte) { // math/rand/v2
//				event[0] = byte(random.IntN(4))
//			},
//		})
//	}
//
// [StartCluster] runs real replicas in the test's process, with loopback sockets and a temporary directory. Use it
// to test clients, consumers of the change feed and HTTP routes:
//
//	func TestFailover(t *testing.T) {
//		cluster := packlogtest.StartCluster(t, application, packlogtest.ClusterOptions{})
//		client := cluster.Connect()
//		primary := cluster.GetPrimary()
//		cluster.KillReplica(primary)
//		results, err := client.Submit(t.Context(), logclient.Event{1})
//		// Check results and err.
//		cluster.RestartReplica(primary)
//		cluster.CompareStates()
//	}
//
// [CheckRecordedLog] replays a log from the package's testdata directory. It finds a change of the rules that lacks
// a new [packlog.Application.RulesVersion]. Add it before the first deployment.
//
// The package adds these flags to the test binary:
//
//	-packlog.seed N          the first seed of Simulate, and the only one without -packlog.seed-count
//	-packlog.seed-count N    the number of seeds
//	-packlog.trace-file F    write each fault, message and execution of the first seed to the file F
//	-packlog.record          let CheckRecordedLog append the current rules version to its file
package packlogtest
