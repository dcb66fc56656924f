# The view lease

## Problem

After a demotion that the former master does not notice, two nodes take requests for one name: [ORDER-8](bugs/order-8-unnoticed-demotion.md).
Exclusion holds, since the successor keeps the name frozen. But "arrival at the master" means nothing while there are two.

## What no system can do

Let a master M answer some request without a round trip to the arbiter, as every master here does. Compare two runs that are equal until time t,
at which M loses all its links. In the first, nothing else happens. In the second, the record names a successor just after t, and a request reaches that successor.
M sees the same in both. If it answers a request of its own at t + d in the first run, it does so in the second, ahead of the other one.

So each such system has a time d > 0 for which a cut-off master is still the master, and a request that has reached only its successor is still on its way.
It can only choose d. A witness does not help: M and its witness can be cut off together. Before this change d was `lease_period_ms` for grants, up to 10 s, and
unbounded for positions.

## Options

| Option | Verdict |
|---|---|
| Ask the disk before each answer | d = 0, but the disk would serve every lock request. |
| A witness for every name | `@N/` and assigned names would lose their grants without a message, and d stays for two cut-off nodes. |
| Delay each demotion by d | It changes no order: the request would be in flight to M instead. Every takeover would take d longer. |
| Ignore or renumber a demoted node's positions | A later request that was queued behind one of them would overtake it, or a `queued` event would be broken. |
| Hold the requests of a node whose view is old | After a pause, a master's own requests would fall behind the other nodes' later ones. |
| Hold all input of such a node | It also stops releases and deadlock detection. |
| Hold the answers of a master whose view is old (chosen) | Decisions keep their order. A demotion voids the held answers, as it does those that wait for a witness. |

`AnswerGate` has d = 100 ms at every timing setting. Each read of the heartbeats returns the record's revision, so the default renewals confirm the view
every 50 ms with no further message. A shorter d would need more disk operations, or make an idle node's first request wait.

While answers are held, a `MemberBarrier` asks the members too. None of them had installed a later view when it replied, since the announcement
would have preceded the reply. So a slow or lost disk, or a long `renewal_interval_ms`, costs one round trip each 100 ms. Answers wait longer only while the disk
and a member are both silent.

## What failed

The first version also held `UnbindMessage`, to keep it behind the held grants. The end of the registrations then overtook it, and the new master thawed the name
without that lock: seeds 258 and 407. A resource now stays at its master while the gate is closed.

It also covered only the master. The stricter order check then failed in 3 of 20,000 fresh seeds: a cut-off node granted a later request under its delegation.
Revocable grants now need the view lease too, also on the sessions' fast path. So a node with requests asks the members whenever that lease has expired.

## Cost

One comparison for each answer and each grant without a message.

## An epoch before the demotion

This first fix has been [replaced](#order-31-binding-instead-of-sending). A new epoch sent the held answers, since they had to precede its flush markers. But a cut-off master can learn of two epochs in turn, such as the beginning of its drain and then its
demotion. In the first it is still the master, so its own requester accepted the grant. `unaware_demoted_master_overtakes.py` failed in about half of its runs, whenever the peer
reconnected before the disk.

Holding the flush marker behind the gate was rejected: the other members' rebuild would wait for this node's disk. The requester instead keeps such a grant undelivered until the view
lease covers its decision, and a demotion voids an undelivered grant. Answers that awaited a witness now pass the gate too. `UnawareDemotedMasterDeliversNoGrantInEpochBeforeItsDemotion` failed before.
A queue position from such an epoch is not held back.

**That fix first broke exclusion.** The waiting grant kept its upgrade right, so a recall reported NL, and the master granted EX beside it. 2,300 seeds missed that, and a review of the commit found it.
Such a grant now returns the right, as one that awaits the node's lease does. `GrantThatAwaitsViewLeaseKeepsNoUpgradeRight` failed before.

## ORDER-31: binding instead of sending

The known issue was the position of the master's own request. `UnconfirmedAnswerGivesNoPrecedence` varies the requester, a holder and a prefetch, and 5 of its 8 cases failed.
Three of those were not known: a second demoted node got a position or a grant in the same way. The first fix had covered only the master's own grants.

**Wrong guess:** that the simulator's order check excused this. It reports the scripted case at once. No seed produces the schedule.

An answer has to precede the flush marker for one reason: after the markers, a requester resends each lock that is not bound. A `BoundMessage` without a position does that too.

| Option | Verdict |
|---|---|
| The requester also holds positions | It has to void them if the master is lost, but not if that master has handed the resource over. Other nodes would need a new message, or would have to distrust every answer while their own view is old. |
| The requester buffers that master's messages | Each test for a lost lock would have to search the buffer. |
| The master binds each lock, and keeps its answers held (chosen) | No new message, so it also protects requesters of 0.4.0. The requester's wait for the view lease, which had broken exclusion, is deleted. |

Three kinds of frames still precede the marker:

- A refusal of an unbound lock, which has no record to bind. It gives nobody precedence.
- `Suspend` and `Resume`, whose round the epoch has cancelled. A late `Suspend` would count in the new epoch.
- The grant of a delegation or reservation. An owner returns a bound reservation and sends the same lock again, so the held grant would then bind it to a dead handle.
  A closed gate now refuses these requests, so such a grant was decided under the view lease. That refusal was first held too. A review showed that a request
  with a prefetch then lost its position to one that came 50 ms later (`PrefetchedRequestStaysFirstWhileAnswersAreHeld`).

The order check's excuse for the 100 ms had no lower bound: it covered any two requests before the node's demotion. It now needs the overtaken one to be queued after that demotion.

Ordinary seeds seldom close the gate. So a scratch build set `kViewLeasePeriod` to 300 µs, which closes it most of the time. Two of its 21,000 seeds broke exclusion, through
[an older bug](bugs/orphan-of-failed-master.md). That build is worth repeating after any change to the order of a master's messages.
