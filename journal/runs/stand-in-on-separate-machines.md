# What the stand-in store costs on separate machines

## The question

In [the runs on 70 machines](cells-on-separate-machines.md) the store took about 20 ms of CPU for each MB, where on one machine it takes 1 ms and the network's tunnel explains 5.5. So a machine on a crowded host could not keep up, and no run had a store that kept its 50 to 200 ms. Where does the rest go, and can the rig avoid it? Only those virtual machines can say. An eighth of `fleet-night` is enough.
