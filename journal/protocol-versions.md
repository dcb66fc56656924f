# Versions of messages and fields

## Problem

Five releases in a row needed a full stop. The members negotiated a version, but no sender read it. Four messages gained
fields without saying so, three nested structures changed and had no size, and the file of expected bytes was regenerated
at each change, so it recorded every break and prevented none.

## Options for a field's first version

| Option | For | Against |
|---|---|---|
| Tagged fields, as in Protocol Buffers | Any field can be added or removed anywhere. | A tag and a branch for each of an acquire's 10 fields. The decoder is now straight-line code. |
| A table of messages, apart from the structs | One file shows each version. | It must be kept in step with the structs by position, and a forgotten entry is silent. |
| A required-field count in each struct | It existed. | It says that a field is optional, but not since when, so the sender can assert nothing. |
| **`AddedField<VERSION, TYPE>` in the struct** | The version is part of the type, so the encoder omits and asserts it with no further declaration. Plain fields cost nothing. | Users write `.value`. |

A forgotten version cannot be a compile error, since a plain field is legal. The test finds it: it encodes a sample of
every message at each supported version, and a released version's file has a checksum and is never rewritten.

## Sizes of nested structures

Without sizes, the decoder would need the sender's version. That is not the receiver's view: a message that was sent
before the active version rose can arrive after it. A size makes each message self-describing.

The same codec writes the membership record and the image's metadata, whose nested structures have no size and must stay
readable. So the size belongs to the context, not the type: everything inside a message has one. Exempting `TransactionId`
and `LockReference` would save a byte each, for one more rule; it was not done. An acquire grows from 31 to 33 bytes. A fixed
structure's size is a constant, so the encoder's second pass folds away.

## The active version

The record's version was the highest that all members supported. So it rose when the last old member left, or merely
crashed, and that member could not return once new messages or stored formats were in use. It now rises only on request.

- A new cluster starts at its first node's version. Starting at the lowest would make every installation finalize.
- `finalize` also needs every configured node to be a member or kept out. A stopped node's release is unknown, and it
  would be locked out.
- A node whose lowest version is above the active one needs a full stop, even if the members support both. Otherwise
  installing the release after the next would finalize the upgrade implicitly.

The operator protocol has the same numbers, since two series bought nothing. An attach request still names no layout
version: a request without one can mean layout 5 for every later node, so the first release with two layouts adds it.

## Not done in 0.4.0

[0.5.0 did these](rolling-upgrade.md). No release has two versions yet, so in CI only the membership tests and the simulator mix them. A build with `kMaxProtocolVersion` at 8 was
rolled into a cluster of three by hand, one node back and forward again, and finalized. A prepared lock stayed in force, and version 7 was then refused. The disk protocol has one version and no range.
