# TEST-100: the checker reports false violations for an ordered call (open)

Found by a model-run test of 0.5.0. `LockTracker::check_answer_delay` counts from the call, although the request waits behind an earlier name. No fix was attempted. Left to try: count from the grant of its predecessor.

Test: `operations/checker_blames_suspended_requests.py`, expected to fail.
