package operations_test

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func TestOneCredentialLeavesConsumerNamesToAnother(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	for index := range changestream.MaxConsumerCount {
		d.runCommand(0, "tail", "--credential", d.getCredentialPath("consumer"), "--consumer", fmt.Sprint("c", index))
	}
	d.runCommand(0, "tail", "--consumer", "billing")
	status, _ := runPacklog(t, d.directory, "status")
	requireText(t, status, "\nc0 ")
	requireText(t, status, "\nbilling ")
}
