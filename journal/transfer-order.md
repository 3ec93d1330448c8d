# One order for all transfers (T15)

## Problem

Downloads had five priorities and were otherwise first in, first out. A 100 kB file waited for one of 48 slots behind all queued footage, and a 1 MB file still would
with an urgent path alone. A claim of 1,100 files that its sender never supplied held every slot for 20 s. And keepers stored a backlog of
mostly small clips at only 56 to 69% of the link's rate, although the author's uplink was 99% busy.

## Options

- **Order by size alone** made the rate worse in a prototype, 52%: all keepers then ask the author for the same few small files.
- **The author refuses a chunk that it sent in the last minute** gave 64% against 60% there, and leaves its uplink idle when nothing else is queued.
- **A window for each priority,** as in the prototype, multiplies the open requests by the number of priorities. Not built.
- **Aging by waiting time** lets a backlog that has waited for half an hour precede every new file. Not built.

## Choice

A download ranks by its missing bytes, in classes of a factor of four, and every eighth turn goes to the one that has waited longest. The same
order holds for slots, for each source's window and for the source's replies. Each class has a few slots beyond the limit, and a download that
waits only for silent sources gives its slot up.

Before size, a source's window goes to parts that no other neighbor has or is getting. A source now tells its watchers of each part that it starts to upload,
whatever the file's size. Ties are broken at random, and 128 large downloads run at once, so that some have such a part. The author still sends duplicates when
it has nothing else to send.

A wrong first version let a download stop yielding 30 s after it began to wait. In a backlog every download has waited that long, so the author sent up to
seven copies of some chunks. The time now counts from when another source appeared.

## Results

    pmesh-cluster bench home-backlog --scale 0.3

Two runs side by side, at a load average above 300 on 32 cores, with a save every 10 s:

| | Stored by each keeper, of the TCP payload rate | Repeated chunks among the author's last 150 |
| --- | --- | --- |
| Size order alone | 61% | 29 |
| Sole copies first | 74% | 1 |

At a load average of 80, the first version reached 81%. **The target of 90% is missed.** Twelve keepers need eleven of their twelve uplinks, which also carry
acknowledgments, so 90% needs them about 86% full. They were 47 to 82% full, with one chunk requested from each neighbor at a time, and a keeper with few neighbors lags.
Links among all keepers evened the keepers out, but gave the same 81% (at a load of 320) and slowed the urgent path. The first 35 or so requests of a backlog are also mostly duplicates, since
all keepers choose before any is told of the others' choice; that costs about 15 s once.

The 1,100 absent files now delay nothing in the simulation, and two further transfers between real peers take 3.9 s instead of 21 s.
