# 10023: One socket for the clients of a generator thread

The measurements follow.
