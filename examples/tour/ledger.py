"""Copies sales and refunds from the change feed into SQL exactly once.

The rows and the feed offset commit in one transaction, so a consumer that dies resumes where its table ends.
"""

import json
import sqlite3
from contextlib import closing

LINES_PER_TRANSACTION = 100
TICKET_COUNTS = {"confirm": 1, "refund": -1}
SCHEMA = """
CREATE TABLE IF NOT EXISTS ledger (show, section, seat_row, seat, reservation_id, ticket_count);
CREATE TABLE IF NOT EXISTS feed_position (id PRIMARY KEY, last_offset);
"""


def copy_changes(node, database_path):
    """Copy every acknowledged change, and yield after each. Closing the generator discards its transaction."""
    with closing(sqlite3.connect(database_path)) as database:
        database.executescript(SCHEMA)
        position = database.execute("SELECT last_offset FROM feed_position").fetchone()
        start = f"after={position[0]}" if position else "from=first"
        with node.open_response(f"/v1/changes?labels=true&{start}") as lines:
            for line_count, change in enumerate(map(json.loads, lines), start=1):
                if "error" in change:
                    raise RuntimeError(change["message"])
                if "offset" in change:
                    insert_change(database, change)
                if change.get("end") or line_count % LINES_PER_TRANSACTION == 0:
                    database.commit()
                if change.get("end"):
                    return
                yield
        raise ConnectionError("the stream of changes has no last line; run the consumer again")


def insert_change(database, change):
    if change["operation"] in TICKET_COUNTS:
        columns = [change.get(name) for name in ("show", "section", "row", "seat", "reservation_id")]
        database.execute("INSERT INTO ledger VALUES (?, ?, ?, ?, ?, ?)", [*columns, TICKET_COUNTS[change["operation"]]])
    database.execute("REPLACE INTO feed_position VALUES (0, ?)", [change["offset"]])


def count_sold_tickets(database_path, show):
    with closing(sqlite3.connect(database_path)) as database:
        return int(database.execute("SELECT TOTAL(ticket_count) FROM ledger WHERE show = ?", [show]).fetchone()[0])
