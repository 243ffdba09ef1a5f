package bench

import "testing"

func TestRoundUpProcessCount(t *testing.T) {
	for _, test := range []struct{ minCount, threadCount, expected int }{{4, 12, 4}, {5, 12, 6}, {7, 12, 12}, {13, 12, 13}, {2, 3, 2}} {
		if actual := roundUpProcessCount(test.minCount, test.threadCount); actual != test.expected {
			t.Errorf("roundUpProcessCount(%d, %d) is %d, expected %d", test.minCount, test.threadCount, actual, test.expected)
		}
	}
}
