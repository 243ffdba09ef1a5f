-- What version 0.6 adds to schema.sql. A sink of 0.5 still works with these tables.

-- PostgreSQL cancels an autovacuum only for a lock request that has waited for deadlock_timeout. This mode blocks no
-- reader and no writer, so it may wait for that long.
SELECT set_config('lock_timeout', (setting::bigint + 5000)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout';
LOCK TABLE $schema.changes, $schema.snapshot_seats, $schema.abandoned_changes, $schema.sink IN SHARE UPDATE EXCLUSIVE MODE;

-- Every later query of these tables waits behind a statement that waits for its lock.
SET LOCAL lock_timeout = '100ms';

-- A publication of all tables lets no row be deleted from a table without a key or this setting.
ALTER TABLE $schema.changes REPLICA IDENTITY FULL;
ALTER TABLE $schema.snapshot_seats REPLICA IDENTITY FULL;
ALTER TABLE $schema.abandoned_changes REPLICA IDENTITY FULL;

ALTER TABLE $schema.sink
    -- It ascends with each sink, and is at least the time of its start in microseconds.
    ADD COLUMN owner_generation bigint NOT NULL DEFAULT 0,
    -- The latest history that a sink has followed.
    ADD COLUMN history_id       bytea  NOT NULL DEFAULT '';
