# 6044: The status page showed zeros for unknown values, and a show that does not exist

Found by a model-run test of the status page.

**Effect.** Without a replica a gateway's page said "view 0, commit op 0, 0 sessions". It opened show 1 also after its deletion.

**Cause.** It printed the fields of an empty status, and had a fixed default.

**Fix.** It says that no replica answers, and opens the first listed show.

**Tests.** `TestStatusPageShowsAnExistingShowAndNoUnknownValue`.

**Cost.** None.
