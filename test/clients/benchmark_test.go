package clients

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// BenchmarkCalls runs one process for 10 s against three replicas and one gateway, with TLS.
func BenchmarkCalls(b *testing.B) {
	script := resolvePath("python/bench/calls.py")
	for _, benchmark := range []struct {
		name, language, workerCount string
		command                     []string
	}{
		{"python", "python", "16", []string{pythonPath, script, "blocking"}},
		{"asyncio", "python", "64", []string{pythonPath, script, "asyncio"}},
		{"java", "java", "200", []string{"java", "-cp", testClassPath, "com.palomarseats.packlog.Benchmark"}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			requireLanguage(b, benchmark.language)
			cluster := startCluster(b, 1)
			cluster.importShow(1, buildManifest(60_000))
			target := cluster.getEndpoints("sales", cluster.Config.Gateways...)
			command := exec.CommandContext(b.Context(), benchmark.command[0], benchmark.command[1:]...)
			command.Args = append(command.Args,
				target.httpAddresses[0], target.credentialFile, benchmark.workerCount, "10")
			command.Stderr = b.Output()
			output, err := command.Output()
			require.NoError(b, err)
			b.ReportMetric(0, "ns/op")
			for valueAndUnit := range slices.Chunk(strings.Fields(string(output)), 2) {
				value, err := strconv.ParseFloat(valueAndUnit[0], 64)
				require.NoError(b, err)
				b.ReportMetric(value, valueAndUnit[1])
			}
		})
	}
}
