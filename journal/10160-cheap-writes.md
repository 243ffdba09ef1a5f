# 10160: Cheap holds in many shows

The class cache keeps the classes of any number of shows, and the seat index lives in one arena.
