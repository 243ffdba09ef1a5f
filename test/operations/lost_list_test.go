package operations_test

import (
	"strings"
	"testing"
)

func TestLostListFailsWithoutTheFormerMachinesOfMovedReplicas(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	d.appendTextEvent("kept")
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	d.terminateNode(ids[2])
	d.appendTextEvent("acknowledged")
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		d.provisionMachine(id)
	}
	d.forceQuorum(ids...)
	d.waitUntilHealthy()
	requireText(t, d.runCommand(1, "tail", "--lost"), "a former machine")
}

func TestLostListIsCompleteIfTheVotersHaveKeptTheirLogs(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	d.addLearner()
	d.changeMembers("remove", "3")
	d.appendTextEvent("kept")
	ids := d.getReplicaIDs()[:3]
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for _, id := range ids[:2] {
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "replica-0, replica-1 cannot be verified without replica-2")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--no-old-disk"), "has begun")
	for _, id := range ids[:2] {
		d.killNode(id)
		d.startNode(id)
	}
	if output := d.runCommand(0, "tail", "--lost"); strings.TrimSpace(output) != "" {
		t.Fatalf("the list is %q, expected none", output)
	}
}
