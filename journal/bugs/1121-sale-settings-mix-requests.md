# 1121: The clients' sale settings mixed two requests

A model-run review of the clients found it. Go read the public allocation and the others in separate requests, so it could show half
of a chain. TypeScript did so with the limit scope and the allocations.

**Fix.** One request reads the settings and all allocations, and is repeated if the show has more allocations than it asked for.
The names of price levels never change, so they follow separately.

**Cost.** One more round trip for a show with both allocations and price levels.

**Tests.** `TestSaleSettingsAreReadFromOneState` and `sale-settings.test.ts` failed before the fix. It was not run on real processes.
