package simulator

import "testing"

// regressionSeeds have failed at some commit (journal/checks/096-simulator-findings.md). A change of the
// code changes what a seed does, so each bug also has a scripted test.
var regressionSeeds = []uint64{
	4, 9, 17, 23, 24, 25, 26, 33, 38, 39, 42, 45, 49, 50, 52, 56, 58, 60, 62, 65, 69, 74, 81, 82, 83, 129,
	764, 4982, 5386, 5604, 5866, 6548,
	1434, 1461, 1539, 2251, 4009, 7705, 9129, 10505, 10859, 104073, 109380,
	201497, 218445, 222964, 239989, 242740, 246229, 322702, 489281,
	506128, 522310, 570959, 594889, 614108, 661665, 811444, 2058785,
	1010183, 1038001, 1039136, 1057793, 1082105, 1086215, 1087665,
	3042084, 3051253, 3203124, 3215458, 3226279, 3456223, 22154, 4451960, 1800719,
}

func TestRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range regressionSeeds {
		if _, err := Run(seed, ticketingOptions); err != nil {
			t.Error(err)
		}
	}
}
