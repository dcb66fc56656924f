"""Checks the SQLite extension. The exit status is 1 after a violation."""

import argparse
import concurrent.futures
import contextlib
import fnmatch
import functools
import io
import pathlib
import sys
import traceback

from sqlite_checks import (atomicity, differential, growth, kill_campaign, list_append, read_faults,
                           sale, sale_audit)
from sqlite_checks.clusters import create_check_cluster
from sqlite_checks.lock_faults import FAULTS, LockFaults
from sqlite_checks.report import Report
from support.cluster import TOLERANT_TIMING
from support.sqlite import LOCKING_MODES


def parse_count(text):
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, not {text!r}")
    return int(text)


def parse_fault_pattern(text):
    if text != "none" and not fnmatch.filter(FAULTS, text):
        raise argparse.ArgumentTypeError(f"{text!r} matches none of {', '.join(FAULTS)}")
    return text


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/check-sqlite", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_seeded_command(name, description, unit, size):
        command = commands.add_parser(name, help=description, description=description)
        for option, default, text in [(unit, size, f"{unit} per seed"),
                                      ("seeds", 20, "runs, each on a new local cluster"),
                                      ("first-seed", 1, "seed of the first run"),
                                      ("jobs", 1, "concurrent runs")]:
            command.add_argument(f"--{option}", type=parse_count, default=default, metavar="N",
                                 help=f"{text} (default: {default})")
        command.add_argument("--nodes", type=int, choices=range(2, 65), default=4, metavar="N",
                             help="nodes per cluster (default: 4)")
        return command

    def add_sale_command(name, description, has_records=True):
        command = commands.add_parser(name, help=description, description=description)
        command.add_argument("--socket", required=True, help="socket of a running node")
        if has_records:
            command.add_argument("--records", type=pathlib.Path, required=True,
                                 help="directory of the sellers' records")
        return command

    kills = add_seeded_command("kills", "kill and pause processes during commits", "faults", 25)
    random_sql = add_seeded_command("random-sql", "compare random SQL with stock SQLite",
                                    "statements", 5000)
    random_sql.add_argument("--lock-faults", type=parse_fault_pattern, default="*", metavar="GLOB",
                            help="refusals to inject, like page/EX/timeout, or none (default: *)")
    add_seeded_command("growth", "interleave transactions that append pages", "rounds", 100)
    io_faults = add_seeded_command(
        "io-faults", "fail each I/O call of transactions on several databases", "rounds", 20)
    read_command = add_seeded_command(
        "read-faults", "fail each disk read of statements on virtual tables", "cases", 10)
    histories = add_seeded_command("histories", "check serializability", "transactions", 2000)
    histories.add_argument("--without-isolation", action="store_true",
                           help="omit BEGIN and COMMIT, so that the check must fail")
    add_sale_command("create-sale", "create a sale's databases on your own cluster", False)
    sell = add_sale_command("sell", "sell tickets, and record each commit")
    sell.add_argument("--id", type=int, required=True, help="a number that no other seller has had")
    sell.add_argument("--sales", type=parse_count, help="exit after this many (default: never)")
    sell.add_argument("--pause", type=float, default=0, metavar="SECONDS",
                      help="sleep after each confirmed sale (default: 0)")
    sell.add_argument("--create", action="store_true", help="create the database if it is missing")
    add_sale_command("audit-sale", "compare the databases with the records of all sellers")
    for command in (kills, random_sql, io_faults, read_command, histories, sell):
        command.add_argument("--mode", choices=LOCKING_MODES, default="mixed",
                             help="how the connections lock (default: mixed)")
    return parser.parse_args()


def run_check(options, seed):
    if options.command == "kills":
        return kill_campaign.run_campaign(seed, options.nodes, options.faults, options.mode)
    if options.command == "io-faults":
        return atomicity.check_atomicity(seed, options.nodes, options.rounds, options.mode)
    with create_check_cluster(options.nodes, TOLERANT_TIMING) as cluster:
        cluster.start()
        if options.command == "random-sql":
            pattern = options.lock_faults
            return differential.compare_with_stock(
                cluster, seed, options.statements, options.mode,
                None if pattern == "none" else LockFaults(seed, pattern))
        if options.command == "read-faults":
            return read_faults.check_read_faults(cluster, seed, options.cases, options.mode)
        if options.command == "growth":
            return growth.check_growth(cluster, seed, options.rounds)
        return list_append.check_serializability(cluster, seed, options.transactions, options.mode,
                                                 not options.without_isolation)


def run_seed(options, seed):
    """Prints the cluster's logs only after a violation."""
    with contextlib.redirect_stdout(io.StringIO()) as logs:
        try:
            report = run_check(options, seed)
        except Exception:
            report = Report()
            report.add_violation("run aborted", traceback.format_exc(limit=-4))
    details = logs.getvalue() + report.format_text() if report.violations else "passed"
    print(f"seed {seed}: {details}", file=sys.stderr)
    return report


def run_seeds(options):
    report = Report()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        for seed, result in zip(seeds, executor.map(functools.partial(run_seed, options), seeds)):
            report.merge_report(result, f"seed {seed}: ")
    return report


def main():
    options = parse_options()
    if options.command == "create-sale":
        sale.create_databases(options.socket)
    elif options.command == "sell":
        if options.create:
            sale.create_missing_tables(options.socket, sale.get_database_name(options.id))
        sale.run_seller(options.socket, options.id, options.records, options.sales, options.mode,
                        options.pause)
    else:
        report = (sale_audit.audit_sale(options.socket, options.records)
                  if options.command == "audit-sale" else run_seeds(options))
        print(report.format_text())
        sys.exit(bool(report.violations))


if __name__ == "__main__":
    main()
