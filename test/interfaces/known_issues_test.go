package interfaces

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReadmeListsExactlyTheTestsOfKnownBugs(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, table, _ := strings.Cut(section, " --- |\n")
	for row := range strings.Lines(table) {
		if strings.HasPrefix(row, "|") && !strings.Contains(row, "TestKnownBug") {
			t.Errorf("a known issue names no test: %s", row)
		}
	}
	listedNames := regexp.MustCompile(`TestKnownBug\w+`).FindAllString(section, -1)
	declarationPattern := regexp.MustCompile(`(?m)^func (TestKnownBug\w+)`)
	var declaredNames []string
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range declarationPattern.FindAllStringSubmatch(string(source), -1) {
			declaredNames = append(declaredNames, match[1])
		}
		return err
	}))
	for _, name := range declaredNames {
		if !slices.Contains(listedNames, name) {
			t.Errorf("the known issues of README.md lack %s", name)
		}
	}
	for _, name := range listedNames {
		if !slices.Contains(declaredNames, name) {
			t.Errorf("the known issues of README.md list %s, which does not exist", name)
		}
	}
}
