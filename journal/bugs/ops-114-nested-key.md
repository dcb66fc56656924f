# OPS-114: a deeply nested key crashed the configuration parser

**Found by** a model-run tester of the operator's procedures.

**Symptom.** SIGSEGV for a key of 200,000 parts.

**Cause.** toml++ recurses for each part, and bounds only the nesting of values.

**Fix.** A file with more than 8,192 dots is refused before it is parsed. A limit for each line would not bound keys inside nested values.

**Cost.** None for a real file: 64 nodes take about 1,000 dots.

**Test.** `tests/regression/operations/nested_key_crashes_parser.py`.
