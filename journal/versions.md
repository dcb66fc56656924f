# Extensible encodings

**Problem.** The manual promised rolling upgrades, but the decoder refused trailing bytes, one new event type stopped
every older node, and a test fixed the bytes of one message.

| Option | Verdict |
|---|---|
| Protocol Buffers or FlatBuffers | Not built. They would replace a codec that reads names in place with no allocation, for messages of about 30 bytes. |
| A size before every aggregate | Not built. It costs a byte and a second pass for each part of each lock message. |
| Appended fields, with a size only where an aggregate asks for one | Chosen. The lock messages keep their bytes, since a frame already has a size. |

Every version rewrites the whole record, so ignoring a field there would erase it. The marker that gives an aggregate
its size therefore also stores the excess. Missing fields get defaults only after `kRequiredFieldCount`; with defaults
for all, a truncated message would be valid.

The record's limit of 60 KiB was nearly used, and no version can know what a later one appends. So the encoder drops
the oldest events when it must.

**The full stop.** A stop by `kill -9` leaves members of protocol version 1 in the record. The old rule, to refuse a
join without a common version, would have kept the new version from ever starting. A joining node now watches those
members' heartbeats: it fails if they advance, and evicts them if they have stopped. An operator command does not
write a record that its members cannot read.

The same trap existed for timing: after a crash, no node could start with an edited timeout. Safety needs only that
the survivors wait for the lease period that the departed member used. So each member's entry has its own values, and
a departure keeps its lease period. Detection uses the highest values, while each node sends at its own rate. If
nodes sent at the highest values too, the departure of the last slow node would make every link look silent.

**The test of the bytes.** A hand-written list of types would miss the next message, so CMake generates it from the
headers. Numbering the fields in order cannot show that two fields of one type were swapped, and Debian's Boost.PFR
has no field names. The test therefore also records the names from the declarations.

The active version still falls when an older node joins. That permits a rollback at any time. A later version that
stores something irreversible must raise its lowest supported version.
