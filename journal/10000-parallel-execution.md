# Parallel execution
