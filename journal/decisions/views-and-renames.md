# Views and renames

## The problem

Each night's import made a new table, and nothing could check it first and then give it the name that readers use. Both calls got 406. `firth import --replace` publishes rows that nobody has seen, and a copy rewrites them all.

A table's state is the head of its name, and the store swaps one object at a time. A rename changes two.

## Views

| Option | Verdict |
|---|---|
| A record of its own, as for namespaces | A table and a view could win the same name at once. It would need its own marks, lists and renames. |
| Metadata files, named by the head | Needs a collector for a few kilobytes |
| Iceberg's metadata inside the head | Chosen. One swap settles the race with a table, and marks, repeats and renames come for free. |

The cost is that `metadata-location` names no object. No client that was tried opens it. It was first the head's key and counter, but Iceberg's suite requires it to survive a rename, so it is a hash of the metadata.

## Renames

| Option | Verdict |
|---|---|
| Names that point to heads kept by UUID | Moves every head, adds a read to every load, and still changes two names |
| Reserve the target, then decide at the source | The target's readers meet a state in between, even while it holds the table to be replaced |
| Freeze the table in the source, still visible | Every piece of upkeep must learn of the freeze. A collector that missed it would delete files of the table's newer versions. |
| Park the table in the source, and decide at the target | Chosen |

Three choices kept it small.

**The read of a head ends any rename that it finds.** The first plan put that in each call of the catalog, and missed lists, imports and the collector. Now one method sees the state in between, and a node that dies leaves nothing to recover.

**The target takes the table only at the very counter that was checked.** The first plan went by its generation, and checked streams, imports and erasures at the swap. But such a refusal can lapse: a late helper could then take in a table that another had already put back. A counter never returns. The price is a retry when the target changes meanwhile.

**No committer takes part.** The tables have no streams, so a direct swap seldom races.

`--replace` came almost free, since the deciding swap can also drop what the target had. An exchange of two names would move two tables, and was not built. A view gives the same way back.

## Where it meets other features

| Feature | What would have gone wrong | Decision |
|---|---|---|
| Garbage | File names hold counters of the old head | The target's counter jumps to the source's |
| Cached schemas | They are kept by a counter, which the replaced table may have had too | The arrival counts as a change of definition |
| Streams | Logs and bucket records tell a drop by the name that is hashed into the UUID | No renames with streams, and no streams after one |
| Kafka's offsets | A later table of the name could begin below an earlier one | The origin stays with the name |
| Loaded files | After a rollback, a name without cleared imports counts as never loaded, so files would load twice | The arrival carries that over |
| Erasure | It removed imports' bad rows and paths by the table's name, and would have left those of the old name | It also goes by the outcome's UUID. A rename waits for outcomes, and is refused during an erasure. |
| Repeated drops | A drop by UUID under the old name would have answered "done" | The tombstone says `renamed` |
| Damage, restores | A source that went back would be a second copy | Each mark is raised before the other head relies on it. A backup taken midway is finished by its first reader. |
| Tokens | A rename moves rows under other rules | It needs `admin` on both names |
| Upgrades | 0.5.0 would drop the new fields | They belong to format 6, which it refuses |

Retention is a property, and moves with the table.

## Tests

Iceberg's suites went from 85 passing cases to 136. The simulation now checks at every swap that no table is in two heads or in none. Each of 11 mishaps befalls each of the four swaps while a reader asks for both names in turn, and 20 seeds race 48 renames among five names amid crashes. They found no fault in the protocol.

## Left open

- A node that dies between the last two swaps leaves a 16-byte note in the target for good.
- A list of tables is not atomic, so during a rename it could show both names or neither, until [that was fixed](../bugs/list-during-a-rename.md).
- If the target's head is damaged midway, the source cannot be read until it is restored.
