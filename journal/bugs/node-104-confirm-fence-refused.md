# NODE-104: with fence agents, a crashed cluster does not start on new addresses (open)

Found by a model-run test of 0.5.0. By reading, the previous incarnation is still a member, so its fence is not pending, and `confirm-fence` accepts only a pending one. No fix was attempted. Left to try: let the joiner or the command evict the stopped member first.

Test: `node/confirm_fence_refused_for_replaced_hosts.py`, expected to fail.
