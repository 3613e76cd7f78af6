# One revision for a table's definition

The tests of the core, the clients and the guards each found values that went to the wrong column, were rounded, or missed a new spec's limits after a table had changed.
The cause was one. Six places kept a table's definition: `KnownTables`, `Targets`, each stream thread's `Schemas`, each Flight stream, and both clients. Each was renewed only by a write that did not fit, and a write that fits an old definition shows nothing.

## Decision

- A table has a *revision*, the property `firth.revision`, which rises with each change of its schemas or specs. A schema's ID will not do: Iceberg gives an undone change its old ID again, and former names depend on all the schemas.
- Each share has a `Basis`: the revision and spec that it was checked under, and a claim. The owner looks the ID up first, so a repeat is a duplicate under any revision. It turns a new share of an earlier revision back with `stale_revision`.
- A change is answered once the owner in each bucket's record has read the head (`Revisions`). A later owner reads it as it adopts. Other nodes are told too, but nothing depends on that.
- An owner that has seen no head for 10 s reads one before it takes rows. That bounds how long [another node waits](../bugs/change-seen-before-owners-knew.md) if the one that made a change dies before it has told anyone.
- `KnownTable` is the node's one copy. It pushes changes to `Targets`, which HTTP, Flight and the stream protocol ask for each write. `Schemas` is gone.
- Whoever has the caller's values converts them again: the node for HTTP, the sender for Flight, and both clients from a copy.
- If one share of a write was taken and another turned back, the write began before the change. The rest are sent with the claim `BEGUN`, and are taken as they are. So no write is refused in part.
- A write that no longer fits is converted under an earlier schema or spec and sent with the claim `REPEAT`, which adds nothing. It ends as a duplicate, as a begun write that is finished, or with its misfit.
- The log keeps each share's spec, and a flush writes each share under that one.

## Options not taken

None of these was built, so there are no numbers.

| Option | Why not |
|---|---|
| The head's `definition` counter as the number | It rises with every commit of an engine, and each would turn all writers back |
| Leases on the clients' layouts | 40,000 robots would look their tables up every few seconds, and `write` would block while no node answers |
| The owner converts old rows by name | It cannot restore a double that the client has rounded, or tell which of a column's names the caller used |
| A flush picks the spec that its rows fit | It would check every row again, and many small shares could still sum to any number of files |

## Costs

- A change of schema or spec takes about three more trips to the store, and waits for the takeover of a silent owner. It calls every node.
- The first write to a table that has been idle for 10 s waits for one read of its head.
- A share is 3 bytes longer. The Java client keeps a copy of the values of maps and records until the answer, and Python a pickle of dicts. Both count toward their 64 MiB, so less is in flight. Not measured.
- A Flight batch that is under way during a change may get a result that asks for a retry. Each misfit on a Flight stream now waits for a read of the head.
- A log entry's schema ID now has 16 bits, beside 16 for the spec. Earlier logs have 0 there, which stands for the current spec.
- No other column may take a name that the bucket key has had: a repeat would go to other buckets, and be written twice.

## Limits

- A Java client up to 0.2.0 names no revision. Its values for a lost column are refused, but it still rounds for a widened column until it looks the table up, within a minute. A Python client up to 0.2.0 rounds until it looks.
- `firth write` keeps no text. A pipe's rows are moved to the new schema by name (`ByName`), and the pipe ends with an error where only the text could tell: after a float was widened, or a former name was given away. Files go by the names at the command's start, and are judged as encoded rows.
- `Rows.encoded` is judged share by share, so a write of several can be refused in part. The refusal says so.
- The Java client asks the owners about each write of several shares that no longer fits, one write after another. A backlog of hundreds that all use a dropped column holds the good writes behind it for as many round trips.

## Tests

`test_values_stay_with_their_names` changes a live table at random under ten open writers, and checks each row, refusal and repeat against a model. `ChangedTableTest`, `RevisionStoriesTest` and `DefinitionRulesTest` take the cases one by one.
The random test's first run found a fault in this design: see [repeat-under-moved-names.md](../bugs/repeat-under-moved-names.md).
`pipelinedWritesKeepTheirOrderThroughChanges` found another, in one run of four. The Java client claimed `BEGUN` only for a write that had been turned back, so when one bucket was far ahead of another, each write of the backlog cost a round trip, and it gave up after 20 s. It now claims so from the first acknowledgement.
Three of eight further seeds of the random test found a third. A repeat was refused once two of its names meant one column, as the current schema was taken to cover the earlier one.
