# `importManifest` misread its parameters

Found by a model-written code review. An `undefined` parameter was sent as text, and a getter of a prototype was
dropped.

Cause: The query came from `Object.entries`.

Fix: The client reads each known name and each own name, and omits undefined values.

Tests that fail without the fix: `import-parameters.test.ts`. The case has no other script.
