"""Runs a tour of six dates over HTTP: a presale, the public sale, a cancelled date and an SQL ledger."""

import argparse
import itertools
import uuid
from contextlib import closing
from pathlib import Path

import ledger
from packlog_http import Node

DATE_COUNT = 6
CUSTOMER_LIMIT = 4
PRESALE_ORDER_COUNT = 8


def import_show(node, show, limit_group):
    manifest = Path(__file__).with_name("venue.csv").read_bytes()
    response = node.fetch_json(f"/v1/shows/{show}/manifest?paused=true&customer_limit={CUSTOMER_LIMIT}", manifest)
    if "error" in response:
        raise RuntimeError(response["message"])
    node.apply_operation("set_limit_scope", show=show, limit_group=limit_group)


def open_presale(node, show):
    node.apply_operation("set_allocation_state", show=show, allocation="public", sale_state="paused")
    node.apply_operation("set_allocation_state", show=show, allocation="presale", sale_state="open")
    node.apply_operation("set_sale_state", show=show, sale_state="open")


def open_public_sale(node, show):
    for section in ("Stalls", "Circle"):
        node.apply_operation(
            "move_allocation", show=show, section=section, allocation="presale", target_allocation="public"
        )
    node.apply_operation("set_allocation_state", show=show, allocation="public", sale_state="open")


def buy_pair(node, show, customer_id=None, **seat_class):
    """Hold and confirm the best two adjacent seats, and return the status of the hold."""
    reservation_id = uuid.uuid4().hex
    status = node.apply_operation(
        "hold_best_available",
        expected_statuses=("ok", "sold_out", "sale_paused", "customer_limit_exceeded"),
        show=show,
        sections=["Stalls", "Circle"],
        quantity=2,
        reservation_id=reservation_id,
        customer_id=customer_id or uuid.uuid4().hex,
        **seat_class,
    )["status"]
    if status == "ok":
        payment_id = uuid.uuid4().hex  # A real checkout authorizes the payment here, and stores this ID with it.
        node.apply_operation("confirm_reservation", show=show, reservation_id=reservation_id, operation_id=payment_id)
    return status


def list_reservations(node, show):
    page = {"next_cursor": ""}
    while "next_cursor" in page:
        page = node.fetch_json(f"/v1/shows/{show}/reservations?limit=10&cursor={page['next_cursor']}")
        yield from page["reservations"]


def cancel_show(node, show):
    """Refund every ticket of the show, and return their number."""
    node.apply_operation("set_sale_state", show=show, sale_state="cancelled")
    return sum(
        node.apply_operation("refund_reservation", show=show, reservation_id=listed["reservation_id"])["quantity"]
        for listed in list_reservations(node, show)
        if any(ticket["state"] == "sold" for ticket in listed["tickets"])
    )


def run_sales(node, shows):
    for show in shows:
        import_show(node, show, limit_group=shows[0])
        open_presale(node, show)
    print("Without a presale code:", buy_pair(node, shows[0]))
    customer_id = uuid.uuid4().hex
    print("One fan, three dates:", *(buy_pair(node, show, customer_id, allocation="presale") for show in shows[:3]))
    for show in shows:
        for _ in range(PRESALE_ORDER_COUNT):
            buy_pair(node, show, allocation="presale")
        open_public_sale(node, show)
        status = "ok"
        while status == "ok":
            status = buy_pair(node, show)
    print("Wheelchair spaces after the sell-out:", buy_pair(node, shows[0], accessible=True))
    print("Refunded tickets of the cancelled date:", cancel_show(node, shows[-1]))


def update_ledger(node, database_path):
    """Run the consumer three times. The first two stop inside a transaction, as in a crash."""
    for line_limit in (550, 250, None):
        with closing(ledger.copy_changes(node, database_path)) as lines:
            list(itertools.islice(lines, line_limit))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="URL of a node's HTTP API, such as http://127.0.0.1:7403")
    parser.add_argument("--credential", help="admin credential file of a cluster with TLS")
    parser.add_argument("--first-show", type=int, default=101, help="first of six unused show IDs")
    parser.add_argument("--database", default="tour.sqlite")
    arguments = parser.parse_args()
    node = Node(arguments.url, arguments.credential)
    shows = range(arguments.first_show, arguments.first_show + DATE_COUNT)
    if any(node.fetch_json(f"/v1/shows/{show}").get("show") == show for show in shows):
        parser.error(f"one of the shows {shows[0]} to {shows[-1]} exists; choose another --first-show")

    run_sales(node, shows)
    update_ledger(node, arguments.database)
    for show in shows:
        sold_count = sum(section["sold"] for section in node.fetch_json(f"/v1/shows/{show}")["sections"])
        print(f"Show {show}: {sold_count} sold, {ledger.count_sold_tickets(arguments.database, show)} in the ledger")


if __name__ == "__main__":
    main()
