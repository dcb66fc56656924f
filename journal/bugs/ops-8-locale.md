# OPS-8: a French locale emptied the process list

**Found** by an independent model's test of the operator tools. After a `Node::open` under `fr_FR`, the host was
unfenced beside a former holder.

**Cause.** Streams take the application's global C++ locale, in which a space or a period may group digits. The parser
stopped silently at its first error, and the list was then rewritten.

**Fix.** The library parses numbers with `make_classic_stream`: the process list, image positions, export names, the
service's identity and state files. Configuration keywords are compared as ASCII. An invalid line of the process list is
an error that leaves the file unchanged.

**Tests.** `tests/regression/operations/locale_empties_process_list.py` and
`ProcessListTest.RefusesAndKeepsFileWithInvalidLine`.
