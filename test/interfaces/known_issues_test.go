package interfaces

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// listKnownIssues returns the body rows of the tables in markdown.
func listKnownIssues(markdown string) []string {
	return slices.DeleteFunc(strings.Split(markdown, "\n"), func(line string) bool {
		return !strings.HasPrefix(line, "|") || strings.HasPrefix(line, "| ---") || strings.HasSuffix(line, "| Test |")
	})
}

func TestReadmeCountsTheKnownIssues(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, groups, _ := strings.Cut(string(page), "\n## In ordinary use\n")
	ordinaryGroup, otherGroups, _ := strings.Cut(groups, "\n## ")
	if count, expected := strings.Count(section, "\n- "), len(listKnownIssues(ordinaryGroup)); count != expected {
		t.Errorf("README.md lists %d known issues of ordinary use, expected %d", count, expected)
	}
	if expected := fmt.Sprintf("[%d other", len(listKnownIssues(otherGroups))); !strings.Contains(section, expected) {
		t.Errorf("the known issues of README.md lack the text %q", expected)
	}
}

func TestKnownIssuesListExactlyTheTestsOfKnownBugs(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	for _, row := range listKnownIssues(string(page)) {
		if !strings.Contains(row, "TestKnownBug") {
			t.Errorf("a known issue names no test: %s", row)
		}
	}
	listedNames := regexp.MustCompile(`TestKnownBug\w+`).FindAllString(string(page), -1)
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
			t.Errorf("docs/known-issues.md lacks %s", name)
		}
	}
	for _, name := range listedNames {
		if !slices.Contains(declaredNames, name) {
			t.Errorf("docs/known-issues.md lists %s, which does not exist", name)
		}
	}
}
