# What the stand-in store costs on separate machines

## The question

In [the runs on 70 machines](cells-on-separate-machines.md) the store took about 20 ms of CPU for each MB, where on one machine it takes 1 ms and the network's tunnel explains 5.5. So a machine on a crowded host could not keep up, and no run had a store that kept its 50 to 200 ms. Where does the rest go, and can the rig avoid it? Only those virtual machines can say. An eighth of `fleet-night` is enough.

## Method

Nine nodes and eight store processes on VMs of 2 vCPUs, and three clients on 4, for 60 s with one import. Four store machines used a disk and four `/dev/shm`, and in each half two had written all their memory once before. CPU was sampled by process. It cost 4 core-hours.

## What it showed

| | Cores of a store machine |
|---|---|
| Streams alone, 26 MB/s | 0.33 to 0.5, of which the tunnel is half |
| With the import, 100 MB/s | 1.05 to 1.15 |
| With the import, on the three machines that were a client's endpoint | 1.0 to 1.3, and they *sent* 55 MB/s |

- **A new S3 client sent its first puts through one process.** It asked for the store's layout after its first reply, and did not wait for it. A shard of bench starts eight puts of 112 MB at once, so 900 MB went into one machine and out again as the first import began. That is when runs 5 and 6 lost their store. Puts now wait for a layout that is on its way.
- **Nodes have the store copy each imported file,** and between processes the stand-in moved it as Base64 in JSON, as fast as it could. Copies took 9 s each. The rig now keeps a part and its copies on one process, and a copy is paced by `--copy-mb-per-s` as it goes.
- **Stolen time is mostly the wait to wake.** One machine lost 43% of its time while it used 0.6 of 2 cores, and had lost 20 times more than its neighbours before any load. So `measure.hosts.stolen` tests with a load that naps.

## What gained nothing

Memory that a VM touches for the first time costs 3.5 ms for each MB, against 0.55. Writing it all beforehand did not show in the run, probably as the VM gives free pages back to its host. `/dev/shm` was no cheaper than the disk. I had expected these two to be the whole answer.

## The next question

With those mended, and the store's machines chosen from more than it needs, does `fleet-night` on 70 machines keep its limits? If not, the cause lies in Firth, and the logs will show where. The nodes' machines are not chosen.
