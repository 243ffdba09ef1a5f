package config

import (
	"bytes"
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// tuningTables are the tables whose defaults a later release may change.
var tuningTables = []string{"[replica]", "[gateway]"}

// commentOutDefaults turns the lines of tuningTables that set a default into comments.
func commentOutDefaults(content []byte) (result []byte) {
	values, defaults := flattenValues(content), flattenValues(encodeCluster(NewDefault()))
	var table []byte
	for line := range bytes.Lines(content) {
		if line[0] == '[' {
			table = bytes.TrimSpace(line)
		}
		name, _, _ := bytes.Cut(line, []byte(" = "))
		key := string(bytes.Trim(table, "[]")) + "." + string(name)
		if slices.Contains(tuningTables, string(table)) && values[key] != nil && values[key] == defaults[key] {
			result = append(result, "# "...)
		}
		result = append(result, line...)
	}
	return result
}

func encodeCluster(c *Cluster) []byte {
	content, _ := toml.Marshal(c) // Every field has an encoding.
	return content
}

// flattenValues returns the scalars of an encoded cluster by their keys, such as gateway.loop_count.
func flattenValues(content []byte) map[string]any {
	var document map[string]any
	_ = toml.Unmarshal(content, &document) // The encoder has written it.
	values := map[string]any{}
	addScalars(values, "", document)
	return values
}

func addScalars(values map[string]any, keyPrefix string, table map[string]any) {
	for name, value := range table {
		switch value := value.(type) {
		case []any:
		case map[string]any:
			addScalars(values, keyPrefix+name+".", value)
		default:
			values[keyPrefix+name] = value
		}
	}
}

// GetPendingChanges returns the sorted keys whose values in the file, as of the latest ReloadAddresses, take
// effect on node id only with a restart.
func (c *Cluster) GetPendingChanges(id NodeID) (keys []string) {
	if c.source == nil || c.source.reloaded.Load() == nil {
		return nil
	}
	initial, reloaded := &c.source.initial, c.source.reloaded.Load()
	before, after := flattenValues(encodeCluster(initial)), flattenValues(encodeCluster(reloaded))
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
		if before[key] != after[key] && key != "initial_replica_count" {
			keys = append(keys, key)
		}
	}
	initialNode, _ := initial.GetNode(id)
	reloadedNode, err := reloaded.GetNode(id)
	// These are reloaded.
	reloadedNode.Zone, reloadedNode.Region, reloadedNode.Role = initialNode.Zone, initialNode.Region, initialNode.Role
	if err == nil && initialNode != reloadedNode {
		keys = append(keys, "addresses")
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
