package interfaces

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```")
	timestampPattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)
	sequencePattern  = regexp.MustCompile(`"sequence":\d+`) // It depends on the skipped blocks.
)

const installCommand = "go install ./cmd/packlog"

// tutorialShell runs the tutorial's commands in a temporary directory.
type tutorialShell struct {
	t               *testing.T
	root, directory string
	// variables holds the export lines of earlier blocks.
	variables string
	// addresses maps the default addresses of the text to those of the test's cluster.
	addresses []string
}

func (s *tutorialShell) newCommand(script string) *exec.Cmd {
	const prelude = `set -eo pipefail; go() { command go -C "$ROOT" "$@"; }; npm() (cd "$ROOT" && command npm "$@")` +
		"\n"
	command := exec.CommandContext(s.t.Context(), "bash", "-c",
		prelude+s.variables+strings.NewReplacer(s.addresses...).Replace(script))
	command.Dir = s.directory
	command.Env = append(os.Environ(), "ROOT="+s.root, "GOBIN="+s.directory, "PATH="+s.directory+":"+os.Getenv("PATH"),
		"PACKLOG_CONFIG=", "PACKLOG_ADDRESSES=", "PACKLOG_CREDENTIAL=", "no_proxy=*")
	return command
}

func (s *tutorialShell) runBlock(script string) string {
	if strings.Contains(script, "127.0.0.1") && s.addresses == nil {
		s.t.Fatalf("block uses an address before the cluster is started:\n%s", script)
	}
	output, err := s.newCommand(script).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s\nfailed with %v:\n%s", script, err, output)
	}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "export ") {
			s.variables += line
		}
	}
	return string(output)
}

// startCluster runs a script that ends with "packlog dev", on free ports, until the test ends.
func (s *tutorialShell) startCluster(script string) {
	command := s.newCommand(strings.Replace(script, "packlog dev", "exec packlog dev --base-port 0", 1))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGINT) }
	command.Stderr = s.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // The error is the cancellation.
	for scanner := bufio.NewScanner(output); !strings.Contains(scanner.Text(), "Ctrl-C"); {
		if !scanner.Scan() {
			s.t.Fatal("packlog dev exited")
		}
	}
	cluster, err := config.Load(filepath.Join(s.directory, "packlog-data", config.FileName))
	require.NoError(s.t, err)
	documented, err := config.NewLoopbackCluster(len(cluster.Replicas), 0, config.DefaultBasePort)
	require.NoError(s.t, err)
	for index, node := range cluster.Replicas {
		for position, address := range node.GetAddresses() {
			s.addresses = append(s.addresses, documented.Replicas[index].GetAddresses()[position], address)
		}
	}
}

func normalizeOutput(text string) string {
	text = sequencePattern.ReplaceAllString(text, "SEQUENCE")
	return strings.Join(strings.Fields(timestampPattern.ReplaceAllString(text, "TIME")), " ")
}

// TestTutorial runs every sh block of the tutorial. A text block must be part of the preceding
// block's output, and a go or ts block must be part of its example program. The npm commands need
// Node.js and the npm registry, so they run only if PACKLOG_TEST_TYPESCRIPT is set.
func TestTutorial(t *testing.T) { runGuide(t, "tutorial.md", "checkout") }

func TestOnSaleGuide(t *testing.T) { runGuide(t, "on-sale.md", "checkout") }

func TestCheckoutGuide(t *testing.T) { runGuide(t, "checkout.md", "checkout/webhook") }

func runGuide(t *testing.T, fileName, goExample string) {
	for _, program := range []string{"bash", "curl"} {
		require.FindProgram(t, program)
	}
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	tutorial, err := os.ReadFile(filepath.Join(root, "docs/guide", fileName))
	require.NoError(t, err)
	examplePaths := map[string]string{"go": "examples/" + goExample + "/main.go",
		"ts": "clients/typescript/examples/checkout.ts"}

	shell := &tutorialShell{t: t, root: root, directory: t.TempDir()}
	if !strings.Contains(string(tutorial), installCommand) {
		shell.runBlock(installCommand)
	}
	var output string
	var isSkipped bool
	for _, block := range codeBlockPattern.FindAllStringSubmatch(string(tutorial), -1) {
		switch language, content := block[1], block[2]; {
		case language == "sh" && strings.Contains(content, "packlog dev"):
			shell.startCluster(content)
		case language == "sh":
			isSkipped = strings.HasPrefix(content, "npm ") && os.Getenv("PACKLOG_TEST_TYPESCRIPT") == ""
			if isSkipped {
				t.Logf("PACKLOG_TEST_TYPESCRIPT is not set; skipping\n%s", content)
			} else {
				output = shell.runBlock(content)
			}
		case language == "text" && !isSkipped && !strings.Contains(normalizeOutput(output), normalizeOutput(content)):
			t.Errorf("output is\n%s\nthe page shows\n%s", output, content)
		case examplePaths[language] != "":
			example, err := os.ReadFile(filepath.Join(root, examplePaths[language]))
			require.NoError(t, err)
			if !strings.Contains(normalizeOutput(string(example)), normalizeOutput(content)) {
				t.Errorf("%s does not contain\n%s", examplePaths[language], content)
			}
		}
	}
}
