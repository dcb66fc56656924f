# LOCK-20: a node stops itself in a handover (open)

Found by the simulator: 1 of 20,000 fresh mixed seeds, beside 10,000 seeds of other kinds that passed. It has not been shown on real processes, and whether 0.5.0 has it is not known.

    build/bin/interlock-simulator --seed 8000207601 --trace

At a join, node 3 hands over a name on which it has queued range requests. One batch from the destination has a `WitnessAcknowledgement` and then the `Rebind`.
`MasterLink::bind_lock` then throws on a `Queued` message that the node has sent to itself, and the node's requests fail with `fenced`.

By reading, the acknowledgement releases that withheld answer into the local queue, which runs only after the batch. So the former master's answer follows the `Rebind`: another [assumed order of two links](../link-order.md).
No fix was attempted. Left to try: transfer a resource only once none of its answers is withheld.
