"""Compares the databases of a sale with the sellers' records."""

import collections
import contextlib
import sqlite3

from sqlite_checks.report import Report
from sqlite_checks.sale import DATABASE_NAMES, connect_database, make_document, read_commits
from support.waiting import TIMEOUT


def audit_sale(socket_file, record_directory):
    """No seller may be running. The record files may be in subdirectories."""
    commits = [commit for record_file in sorted(record_directory.rglob("seller-*.jsonl"))
               for commit in read_commits(record_file)]
    report = Report()
    if not commits:
        report.add_violation("no recorded commit", record_directory)
    for name in DATABASE_NAMES:
        try:
            with contextlib.closing(connect_database(socket_file, name, TIMEOUT)) as connection:
                audit_database(connection, [c for c in commits if c.database == name], report)
        except sqlite3.DatabaseError as error:
            report.add_violation("unreadable database", f"{name}: {error}")
    return report


def audit_database(connection, commits, report):
    """Each seller's `commits` are in the order in which it sent them."""
    report.check_integrity(connection)
    tickets = {ticket for ticket, in connection.execute("SELECT id FROM ticket")}
    for ticket in tickets - {commit.ticket for commit in commits}:
        report.add_violation("sale without a COMMIT", ticket)
    for commit in commits:
        is_stored = commit.ticket in tickets
        report.counts[f"commits {commit.result}, {'stored' if is_stored else 'absent'}"] += 1
        if commit.result == "confirmed" and not is_stored:
            report.add_violation("confirmed sale lost", commit.ticket)
        if commit.result == "refused" and is_stored:
            report.add_violation("refused sale stored", commit.ticket)
    check_seats([c for c in commits if c.ticket in tickets or c.result == "confirmed"], report)
    check_atomicity(connection, [c for c in commits if c.ticket in tickets], report)


def check_seats(commits, report):
    sale_counts = collections.Counter(tuple(seat) for commit in commits for seat in commit.seats)
    for seat, sale_count in sale_counts.items():
        if sale_count > 1:
            report.add_violation("seat sold twice", seat)


def check_atomicity(connection, stored_commits, report):
    """Each table must have exactly the rows that `stored_commits` produce."""
    bookings = {(commit.ticket, *seat) for commit in stored_commits for seat in commit.seats}
    documents = {commit.seller_id if commit.database == "reusing" else commit.ticket:
                 (commit.ticket, commit.document_size, True) for commit in stored_commits}
    connection.create_function("make_document", 2, make_document)
    expected_rows = {
        "SELECT ticket, train, seat FROM booking": bookings,
        "SELECT id, sold_count FROM train WHERE sold_count":
            set(collections.Counter(train for _, train, _ in bookings).items()),
        "SELECT ticket, length(body), body = make_document(ticket, length(body)) FROM document":
            set(documents.values())}
    for query, expected in expected_rows.items():
        for row in expected ^ set(connection.execute(query)):
            report.add_violation("partial sale",
                                 f"{query} {'lacks' if row in expected else 'has'} {row}")
