package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalFile = `cluster_id = "0123456789abcdef0123456789abcdef"
[[replicas]]
peer_address = "db1:7400"
client_address = "db1:7401"
admin_address = "db1:7402"
[[replicas]]
peer_address = "db2:7400"
client_address = "db2:7401"
admin_address = "db2:7402"
[[replicas]]
peer_address = "[::1]:7400"
client_address = "[::1]:7401"
admin_address = "[::1]:7402"
`

func TestSavedFileLoadsWithResolvedPaths(t *testing.T) {
	cluster, err := NewLoopbackCluster(4, 2, DefaultBasePort)
	if err != nil {
		t.Fatal(err)
	}
	cluster.ArchiveDirectory, cluster.RetentionBytes = "/archive", 3<<20+1
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	if err := cluster.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	cluster.DataDirectory, cluster.source = filepath.Join(directory, "data"), loaded.source
	if !reflect.DeepEqual(loaded, cluster) {
		t.Errorf("loaded %+v, expected %+v", loaded, cluster)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory has %d files, expected only the cluster file", len(entries))
	}
}

func TestErrorNamesTheBadValue(t *testing.T) {
	replaceText := func(oldText, newText string) string { return strings.Replace(minimalFile, oldText, newText, 1) }
	for _, testCase := range []struct{ content, override, expectedError string }{
		{content: "retention = 5\n" + minimalFile, expectedError: "line 1: unknown key retention"},
		{content: minimalFile + "[limits]\nmax_sessions = 5",
			expectedError: "line 15: unknown key limits.max_sessions"},
		{content: "retention_bytes = \"4GB\"\n" + minimalFile,
			expectedError: `line 1: retention_bytes: "4GB" is not a byte size`},
		{content: "retention_bytes = 5\n" + minimalFile, expectedError: "retention_bytes is 5, expected at least 1MiB"},
		{content: minimalFile + "[limits]\nsession_idle_timeout = \"soon\"", expectedError: `"soon" is not a duration`},
		{content: minimalFile + "[limits]\nsession_idle_timeout = 60", expectedError: "session_idle_timeout"},
		{content: minimalFile + "[gateway]\nfill_delay = 5",
			expectedError: "fill_delay is 5: the duration has no unit"},
		{content: minimalFile, override: "gateway.fill_delay=5_000", expectedError: "the duration has no unit"},
		{content: minimalFile + "[limits]\nmax_session_count = \"many\"", expectedError: "limits.max_session_count"},
		{content: "", expectedError: "the number of replicas is 0, expected 3 to 6"},
		{content: replaceText("0123456789abcdef", ""), expectedError: "is not a cluster ID"},
		{content: replaceText("db2:7401", "db2"),
			expectedError: `replicas[1].client_address is "db2": expected host:port`},
		{content: replaceText("db2:7401", ":7401"), expectedError: `replicas[1].client_address is ":7401"`},
		{content: replaceText("db2:7401", "db2:70000"), expectedError: "expected a port from 1 to 65535"},
		{content: replaceText("db2:7401", "db1:7400"),
			expectedError: "replicas[0].peer_address and replicas[1].client_address are both"},
		{content: minimalFile + "[[gateways]]\npeer_address = \"g:1\"", expectedError: "gateways[0].peer_address"},
		{content: minimalFile, override: "limits.max_session_count=0",
			expectedError: "limits.max_session_count is 0, expected 1 to"},
		{content: minimalFile, override: "gateway.loops=1", expectedError: "unknown key gateway.loops"},
		{content: minimalFile, override: "retention_bytes", expectedError: "expected key=value"},
		{content: minimalFile, override: "retention_bytes=9999999999TiB", expectedError: "is not a byte size"},
		{content: minimalFile, override: "replicas.peer_address=a:1", expectedError: "replicas"},
	} {
		_, err := Parse([]byte(testCase.content), strings.Fields(testCase.override)...)
		if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("error is %v, expected one that contains %q", err, testCase.expectedError)
		}
	}
}

func TestOverridesChangeOnlyTheirKeys(t *testing.T) {
	cluster, err := Parse([]byte(minimalFile), "retention_bytes=2GiB", "data_directory=2027",
		"limits.max_session_count=7", "limits.session_idle_timeout=90s")
	if err != nil {
		t.Fatal(err)
	}
	expected, _ := Parse([]byte(minimalFile))
	expected.RetentionBytes, expected.DataDirectory = 2<<30, "2027"
	expected.Limits.MaxSessionCount, expected.Limits.SessionIdleTimeout = 7, Duration(90*time.Second)
	if !reflect.DeepEqual(cluster, expected) {
		t.Errorf("the configuration is %+v, expected %+v", cluster, expected)
	}
}

func TestHashCoversEveryLimit(t *testing.T) {
	for field := range reflect.TypeFor[Limits]().Fields() {
		limits := NewDefaultLimits()
		value := reflect.ValueOf(&limits).Elem().FieldByIndex(field.Index)
		if value.CanInt() {
			value.SetInt(value.Int() + 1)
		} else {
			value.Set(reflect.ValueOf(map[string]int64{"key": 0}))
		}
		if limits.ComputeHash() == NewDefaultLimits().ComputeHash() {
			t.Errorf("the hash does not depend on %s", field.Name)
		}
	}
}

func TestReloadChangesOnlyAddresses(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	writeFile := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFile(minimalFile)
	cluster, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		content                     string
		expectsChange, expectsError bool
	}{
		{"retention_bytes = \"1GiB\"\n" + strings.ReplaceAll(minimalFile, "db2", "db9"), true, false},
		{strings.ReplaceAll(minimalFile, "db2", "db9"), false, false},
		{strings.Replace(minimalFile, "0123", "4567", 1), false, true},
		{minimalFile[:100], false, true},
	} {
		writeFile(step.content)
		hasChanged, err := cluster.ReloadAddresses()
		if hasChanged != step.expectsChange || (err != nil) != step.expectsError {
			t.Errorf("ReloadAddresses returned %v, %v for %q", hasChanged, err, step.content)
		}
		current := cluster.GetCurrent()
		if current.Replicas[1].PeerAddress != "db9:7400" || current.RetentionBytes != DefaultRetentionBytes {
			t.Errorf("the current configuration is %+v, expected host db9 and the default retention", current)
		}
	}
}

func TestListenHostReplacesOnlyTheHost(t *testing.T) {
	if address := (Node{ListenHost: "::1"}).GetListenAddress("db1:7400"); address != "[::1]:7400" {
		t.Errorf("the listen address is %s, expected [::1]:7400", address)
	}
}

func TestEveryKeyIsDocumented(t *testing.T) {
	content, err := os.ReadFile("../../../docs/reference/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	documentation := strings.NewReplacer("[", "", "]", "").Replace(string(content))
	for _, table := range []any{Cluster{}, Node{}, Limits{}, ReplicaTuning{}, GatewayTuning{}} {
		for field := range reflect.TypeOf(table).Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if field.IsExported() &&
				!strings.Contains(documentation, "`"+key+"`") {
				t.Errorf("the key %q of %T is not documented", key, table)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalFile, "retention_bytes=1GiB")
	f.Fuzz(func(t *testing.T, content, override string) {
		if cluster, err := Parse([]byte(content), override); err == nil && len(cluster.Replicas) < MinReplicaCount {
			t.Errorf("Parse accepted %d replicas", len(cluster.Replicas))
		}
	})
}
