-- The sink replaces $schema with the quoted name of its schema. docs/guide/postgresql.md describes the tables.

CREATE TABLE $schema.sink (
    is_only_row    boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    schema_version integer NOT NULL,
    owner_token    text    NOT NULL DEFAULT '',
    next_offset    text    NOT NULL DEFAULT '',
    needs_snapshot boolean NOT NULL DEFAULT false,
    snapshot_op    bigint  NOT NULL DEFAULT 0
);
INSERT INTO $schema.sink (schema_version) VALUES (1);

CREATE TABLE $schema.changes (
    op                    bigint      NOT NULL,
    time                  timestamptz NOT NULL,
    show                  bigint,
    section_id            bigint,
    seat_index            bigint,
    target_seat_index     bigint,
    expires_at            timestamptz,
    change_index          integer     NOT NULL,
    channel               smallint,
    reservation_id        uuid,
    customer_id           uuid,
    operation_id          uuid,
    target_reservation_id uuid,
    user_data             bytea,
    history               text        NOT NULL,
    operation             text        NOT NULL,
    state                 text,
    credential            text,
    price_level           text,
    allocation            text,
    details               jsonb
);
CREATE INDEX ON $schema.changes USING brin (op) WITH (autosummarize = on);
-- Without it and before an ANALYZE, the view tickets scans all changes once per ticket.
CREATE INDEX ON $schema.changes (show) WHERE operation = 'delete_show';
CREATE INDEX ON $schema.changes (target_reservation_id) WHERE target_reservation_id IS NOT NULL;

CREATE TABLE $schema.snapshot_seats (LIKE $schema.changes);
CREATE TABLE $schema.abandoned_changes (LIKE $schema.changes);

CREATE TABLE $schema.gaps (
    first_op bigint      PRIMARY KEY,
    last_op  bigint      NOT NULL,
    time     timestamptz NOT NULL DEFAULT now()
);

-- Empty unless the sink has stopped for a new history.
CREATE TABLE $schema.kept_histories (
    history text   PRIMARY KEY,
    last_op bigint NOT NULL
);

CREATE VIEW $schema.lost_changes AS
SELECT * FROM $schema.changes
WHERE EXISTS (SELECT FROM $schema.kept_histories)
  AND NOT EXISTS (
    SELECT FROM $schema.kept_histories AS kept WHERE kept.history = changes.history AND changes.op <= kept.last_op
  );

CREATE VIEW $schema.tickets AS
WITH updates AS NOT MATERIALIZED (
    SELECT * FROM $schema.snapshot_seats
    UNION ALL
    SELECT * FROM $schema.changes WHERE state IS NOT NULL AND op > (SELECT snapshot_op FROM $schema.sink)
), sides AS NOT MATERIALIZED (
    -- A transfer ends the ticket of its source, and begins that of its target. With one branch for each, a condition
    -- on the view's reservation_id can use an index.
    SELECT show, section_id, seat_index, reservation_id, CASE operation WHEN 'transfer' THEN 'free' ELSE state END AS state,
        customer_id, expires_at, price_level, allocation, channel, user_data, op, time, change_index, false AS is_target
    FROM updates
    UNION ALL
    SELECT show, section_id, coalesce(target_seat_index, seat_index), target_reservation_id, state,
        customer_id, expires_at, price_level, allocation, channel, user_data, op, time, change_index, true
    FROM updates WHERE target_reservation_id IS NOT NULL
), latest AS (
    SELECT DISTINCT ON (show, section_id, seat_index, reservation_id)
        show, section_id, seat_index, reservation_id, state,
        customer_id, expires_at, price_level, allocation, channel, user_data, op, time
    FROM sides
    ORDER BY show, section_id, seat_index, reservation_id, op DESC, change_index DESC, is_target DESC
)
SELECT * FROM latest
WHERE state IN ('held', 'sold')
  AND NOT EXISTS (
    SELECT FROM $schema.changes WHERE operation = 'delete_show' AND changes.show = latest.show AND changes.op >= latest.op
  );

CREATE VIEW $schema.section_labels AS
SELECT DISTINCT ON (1, 2) show, (details ->> 'section_id')::bigint AS section_id, details ->> 'section' AS section
FROM $schema.changes WHERE operation = 'set_section_label'
ORDER BY 1, 2, op DESC, change_index DESC;

CREATE VIEW $schema.seat_labels AS
SELECT DISTINCT ON (1, 2, 3)
    show, (details ->> 'section_id')::bigint AS section_id, (details ->> 'seat_index')::bigint AS seat_index,
    details ->> 'row' AS row, details ->> 'seat' AS seat
FROM $schema.changes WHERE operation = 'set_seat_label'
ORDER BY 1, 2, 3, op DESC, change_index DESC;
