# Where the time goes: `national` on 16 machines

## Question

On one host with 32 cores, the seven survivors of a failure are [saturated](failover-overload.md), and the target's 16 servers do not fit at all.
What do 16 servers with their own cores do at 1.5 million requests/s beside 64 million locks: steady, and through a crash, a pause and a rolling restart,
beside `none` and Valkey? Where is the limit when the rate rises, or the traffic gets worse?

The smallest cluster that answers this has 16 machines, and one for the disk service. Each has 8 cores, because the network's tunnels run on them too.
