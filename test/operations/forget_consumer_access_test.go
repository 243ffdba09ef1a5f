package operations_test

import "testing"

func TestOnlyAnAdminForgetsAConsumer(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "tail", "--consumer", "billing")
	requireText(t, d.runCommand(1, "tail", "--forget", "billing", "--credential", d.getCredentialPath("consumer")),
		"has role consumer")
	requireText(t, d.runCommand(0, "tail", "--forget", "billing"), "no longer track")
}

func TestForgetTakesTheNameOfASecondCredentialsRecord(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "tail", "--consumer", "billing", "--credential", d.getCredentialPath("consumer"))
	d.runCommand(0, "tail", "--consumer", "billing")
	for _, name := range []string{"billing@admin", "billing"} {
		requireText(t, d.runCommand(0, "tail", "--forget", name), "no longer track")
	}
}
