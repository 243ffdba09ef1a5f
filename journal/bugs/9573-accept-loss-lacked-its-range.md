# 9573: The manual gave `archive accept-loss --force` without its range

**Found by** a model-run test of the fixes of the archive. The command in "The first store" and in the changelog exited with a usage error.

**Fix.** Both now give the range `1-N`, and say that `status` shows N. The test ran that form; no code has changed.
