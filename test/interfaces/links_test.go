package interfaces

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var (
	relativeLinkPattern      = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)]+))?\)`)
	headingPattern           = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// readAnchors returns the anchors that GitHub derives from the headings of a Markdown file.
func readAnchors(t *testing.T, path string) (anchors []string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range headingPattern.FindAllStringSubmatch(string(content), -1) {
		anchors = append(anchors,
			strings.ReplaceAll(anchorPunctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestJournalIndexListsEveryDecision(t *testing.T) {
	index, err := os.ReadFile("../../journal/README.md")
	require.NoError(t, err)
	paths, err := filepath.Glob("../../journal/[0-9]*.md")
	require.NoError(t, err)
	for _, path := range paths {
		if name := filepath.Base(path); !strings.Contains(string(index), "("+name+")") {
			t.Errorf("journal/README.md does not link to %s", name)
		}
	}
}

func TestDocumentationLinksResolve(t *testing.T) {
	for _, pattern := range []string{
		"*.md", "docs/*.md", "docs/*/*.md", "*/README.md", "*/*/README.md", "journal/*.md", "journal/*/*.md",
	} {
		paths, err := filepath.Glob("../../" + pattern)
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range relativeLinkPattern.FindAllStringSubmatch(string(content), -1) {
				target, anchor := path, match[2]
				if match[1] != "" {
					target = filepath.Join(filepath.Dir(path), match[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s has a broken link: %v", path, err)
				} else if anchor != "" && !slices.Contains(readAnchors(t, target), anchor) {
					t.Errorf("%s links to #%s, which is not a heading of %s", path, anchor, target)
				}
			}
		}
	}
}
