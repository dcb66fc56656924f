# CLIENT-101: the Python client of 0.4.0 fails on an adopted range lock (open)

Found by a model-run test of 0.5.0. That client declares nothing that tells it from a program of 0.5.0 that expects ranges, so a refusal would break those. Clients from 0.5.0 on are unaffected.

Test: `clients/old_python_client_fails_on_range_adoption.py`, expected to fail.
