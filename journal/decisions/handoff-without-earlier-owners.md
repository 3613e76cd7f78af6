# A bucket changes hands only when it is finished

## The problem

The design that we started from lets a new owner accept writes before its predecessor's rows are
committed. Each bucket record then lists "earlier owners" whose rows or write IDs may still be needed. Its
model check found six rules that exist only to keep that list right: when an owner may leave it, where replay
starts, when a lost claim may be retried, which nodes the committer must poll, when a log may be deleted, and
that a node lists a bucket before it claims it. Public bug reports of similar systems (SlateDB, Lance's MemWAL,
AutoMQ) put nearly all their losses in this hand-over state.

## Options

1. **The list of earlier owners.** Writes resume after freeze, seal, claim and ID load: about five store trips.
2. **Finish first.** The heir commits the dead log's rows and stores its IDs, and only then swaps the record. Writes
   resume about five trips later than in option 1 (read rows, upload, two for the commit, adopt). At 50-200 ms
   that is about a second, against 15 s allowed.

These were counted, not built side by side.

## Why we chose 2

The rows have to be committed within 10 s anyway, which is the tighter promise, so the work is the same and only
its order differs. In return a bucket record is always a complete starting state, and much follows from that:

- There is one operation, "swap the record to the next epoch with these IDs", for a first owner, a takeover and a planned move.
- The node that swaps need not be the new owner. Heirs split the *work* by table, which lets each read only its own tables'
  bytes of the log, while *ownership* is placed by bucket number.
- A bucket given to a node that is already dead needs nothing but another swap, as nothing was written. So nodes list nothing
  before they claim, and there is no sweep: the first write to a stranded bucket revives it.
- A second failure in a recovery leaves no new state to recover. The next heir repeats the same steps.
- A table that cannot be committed takes no new writes, which is what the 10 s promise wants.

We won part of the lost second back by reading the log's indexes and warming the heads from the first missed
heartbeat, before the node is known to be dead. Reading harms nothing if it is alive.

## What we kept from the research

Raising an epoch fences nothing, because no store makes a put to one key depend on another. The fence is the seal, an object in
the writer's next slot, and it is never deleted, since put-if-absent has no memory of deleted keys. Puts are pipelined but only the
unbroken prefix is acknowledged, and the seal goes into the first hole so that a late put cannot fill it. Leases only decide when to act.
