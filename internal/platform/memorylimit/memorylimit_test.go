package memorylimit

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestMeasureAvailableBytesTakesTheLowestLimit(t *testing.T) {
	for name, test := range map[string]struct {
		files    map[string]string
		expected int64
	}{
		"no files": {nil, math.MaxInt64},
		"no cgroup limit": {map[string]string{
			"proc/meminfo":     "MemTotal: 9 kB\nMemAvailable: 2 kB\n",
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "max\n",
		}, 2048},
		"version 2 with a limit on the parent": {map[string]string{
			"proc/self/cgroup":                     "0::/pod/replica\n",
			"sys/fs/cgroup/pod/replica/memory.max": "5000\n",
			"sys/fs/cgroup/pod/memory.max":         "1000\n",
			"sys/fs/cgroup/pod/memory.current":     "900\n",
			"sys/fs/cgroup/pod/memory.stat":        "anon 600\ninactive_file 200\nactive_file 100\n",
		}, 400},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup":                           "5:cpu:/x\n4:memory:/docker/abc\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "1000\n",
			"sys/fs/cgroup/memory/memory.usage_in_bytes": "900\n",
			"sys/fs/cgroup/memory/memory.stat":           "inactive_file 7\ntotal_inactive_file 50\n",
		}, 150},
		"above memory.high": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.high": "10\n", "sys/fs/cgroup/memory.current": "20\n",
		}, 0},
	} {
		root := fstest.MapFS{}
		for path, content := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := MeasureAvailableBytes(root); actual != test.expected {
			t.Errorf("%s: MeasureAvailableBytes() = %d, expected %d", name, actual, test.expected)
		}
	}
}
