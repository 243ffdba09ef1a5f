package packlognode_test

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount is the default of -parallel. Each test runs the event loops of four nodes in this process.
const maxParallelTestCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(maxParallelTestCount, runtime.GOMAXPROCS(0)))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
