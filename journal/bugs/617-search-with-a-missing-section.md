# 617: A search skipped a mistyped section ID

A model-written review of release 2c04144 found it. The sections 900 and 1 gave a seat in section 1 without an error.

**Cause.** The events of a search are independent, so only that of section 900 was rejected.

**Fix.** Both clients, and so HTTP and the CLI, look up the sections first, as they do price levels.

**Cost.** A search of several sections takes one more request. A list that named a missing section on purpose now fails, its
retry included.

**Evidence.** `TestSearchWithAMissingSectionHoldsNothing` failed before. On three replicas the search no longer skips the
section.
