"""Checks that a history of appends to lists, and reads of them, is strictly serializable.

Each element is unique, so a list's final value gives the order of its appends, and a read's
length gives its position among them.
"""

import collections
import dataclasses
import graphlib
import itertools


@dataclasses.dataclass
class Transaction:
    """`operations` has ("append", key, element) and ("read", key, elements), as committed."""

    operations: list
    start_time: float = 0.0
    end_time: float = float("inf")


def check_history(transactions, final_lists, report):
    writers = {(key, value): index for index, transaction in enumerate(transactions)
               for kind, key, value in transaction.operations if kind == "append"}
    stored = collections.Counter((key, element) for key, elements in final_lists.items()
                                 for element in elements)
    committed = collections.Counter(writers.keys())
    for append in committed - stored:
        report.add_violation("lost append", append)
    for append in stored - committed:
        report.add_violation("uncommitted or repeated append", append)
    for transaction in transactions:
        check_operations(transaction, final_lists, report)
    if stored != committed:
        return
    graph = graphlib.TopologicalSorter()
    for earlier, later in itertools.chain(list_data_edges(transactions, final_lists, writers),
                                          list_time_edges(transactions)):
        if earlier != later:
            graph.add(later, earlier)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        report.add_violation("dependency cycle", [transactions[vertex] for vertex in error.args[1]
                                                  if isinstance(vertex, int)])


def check_operations(transaction, final_lists, report):
    """A read is a prefix of the final list, with exactly the transaction's earlier appends."""
    for position, (kind, key, elements) in enumerate(transaction.operations):
        if kind != "read":
            continue
        if elements != final_lists[key][:len(elements)]:
            report.add_violation("read of an uncommitted state", (key, elements, final_lists[key]))
        for other_position, (other_kind, other_key, element) in enumerate(transaction.operations):
            if ((other_kind, other_key) == ("append", key)
                    and (element in elements) != (other_position < position)):
                report.add_violation("read contradicts its own transaction", transaction)


def list_data_edges(transactions, final_lists, writers):
    """Yields the write-write, write-read and read-write dependencies, as pairs of indexes."""
    for key, elements in final_lists.items():
        yield from itertools.pairwise(writers[key, element] for element in elements)
    for index, transaction in enumerate(transactions):
        for kind, key, elements in transaction.operations:
            if kind == "read":
                for element in final_lists[key][:len(elements)][-1:]:
                    yield writers[key, element], index
                for element in final_lists[key][len(elements):][:1]:
                    yield index, writers[key, element]


def list_time_edges(transactions):
    """Orders each transaction after those that ended before its start, through a chain of times."""
    times = sorted({time for t in transactions for time in (t.start_time, t.end_time)})
    yield from itertools.pairwise(("time", time) for time in times)
    for index, transaction in enumerate(transactions):
        yield ("time", transaction.start_time), index
        yield index, ("time", transaction.end_time)
