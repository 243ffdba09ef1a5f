package config

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

var (
	tableHeaderPattern   = regexp.MustCompile(`^\s*\[`)
	replicaHeaderPattern = regexp.MustCompile(`^\s*\[\[\s*replicas\s*\]\]`)
	roleLinePattern      = regexp.MustCompile(`^\s*role\s*=`)
	keyLinePattern       = regexp.MustCompile(`^\s*[^\s#]`)
)

// SaveReplicas makes the cluster file at path list replicas, of which only the roles and the further entries are new.
// It keeps the other lines, and does not write a file that needs no change.
func SaveReplicas(path string, replicas []Node) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	previous, err := Parse(content)
	if err != nil || slices.Equal(previous.Replicas, replicas) {
		return err
	}
	content = []byte(editReplicas(string(TrimByteOrderMark(content)), previous, replicas))
	if edited, err := Parse(content); err != nil {
		return fmt.Errorf("the edited %s would be invalid: %w", path, err)
	} else if !slices.Equal(edited.Replicas, replicas) {
		return fmt.Errorf("%s cannot be edited, expected one [[replicas]] table per replica", path)
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return WriteFileAtomically(path, content, info.Mode().Perm())
}

func editReplicas(content string, previous *Cluster, replicas []Node) string {
	lineEnd := "\n"
	if strings.Contains(content, "\r\n") {
		lineEnd = "\r\n"
	}
	var lines []string
	if previous.InitialReplicaCount == 0 {
		lines = []string{"# The number of replicas before the first change of the members. Never change it.",
			fmt.Sprint("initial_replica_count = ", len(previous.Replicas))}
	}
	// listEnd is the number of lines up to the last key of a replica.
	index, listEnd, isInReplica := -1, 0, false
	for line := range strings.Lines(content) {
		isHeader := tableHeaderPattern.MatchString(line)
		if isHeader {
			if isInReplica = replicaHeaderPattern.MatchString(line) && index+1 < len(replicas); isInReplica {
				index++
			}
		}
		hasNewRole := isInReplica && index < len(previous.Replicas) &&
			previous.Replicas[index].Role != replicas[index].Role
		if !hasNewRole || !roleLinePattern.MatchString(line) {
			lines = append(lines, strings.TrimRight(line, "\r\n"))
		}
		if hasNewRole && isHeader {
			lines = append(lines, fmt.Sprintf("role = '%s'", replicas[index].Role))
		}
		if isInReplica && keyLinePattern.MatchString(line) {
			listEnd = len(lines)
		}
	}
	var added []string
	for _, node := range replicas[min(len(previous.Replicas), len(replicas)):] {
		table, _ := toml.Marshal(node) // Every field has an encoding.
		added = append(added, strings.Split("\n[[replicas]]\n"+strings.TrimSpace(string(table)), "\n")...)
	}
	return strings.Join(slices.Insert(lines, listEnd, added...), lineEnd) + lineEnd
}
