package storeurl

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestURLsAreNormalized(t *testing.T) {
	for text, expected := range map[string]string{
		"s3://b/": "s3://b", "S3://b/a b/": "s3://b/a%20b", "/a/../b": "/b",
		"s3://b/p?region=r&endpoint=https%3A%2F%2Fh:1/": "s3://b/p?endpoint=https://h:1&region=r",
	} {
		for _, text := range []string{text, expected} {
			if actual, err := Normalize(text); err != nil || actual != expected {
				t.Errorf("Normalize(%q) is %q with error %v, expected %q", text, actual, err, expected)
			}
		}
	}
}

func TestInvalidURLIsRefusedWithoutItsText(t *testing.T) {
	for _, text := range []string{
		"s3://key:secret@b", "s3://key:se/secret@b", "s3://b?key=secret", "s3://b?endpoint=https://key:secret@h",
		"s3://b?endpoint=https://h/secret", "s3://b?endpoint=secret", "s3://b?endpoint=",
		"s3://b#secret", "s3:///secret",
		"gs://secret", "s3://b/../secret", "s3://b?region=a&region=secret", "s3://b?region=secret/", "s3://secret:9000",
	} {
		if _, err := Normalize(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("the error of %q is %v, expected one without the secret", text, err)
		}
	}
}

func TestClientPackagesDoNotImportTheSDK(t *testing.T) {
	command := exec.Command("go", "list", "-deps",
		"./client", "./eventlog", "./logclient", "./reservation", "./ticketing")
	command.Dir = "../../.."
	output, err := command.Output()
	require.NoError(t, err)
	if strings.Contains(string(output), "github.com/aws/") {
		t.Errorf("the client packages depend on the AWS SDK:\n%s", output)
	}
}
