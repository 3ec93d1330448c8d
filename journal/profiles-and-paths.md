# Rates, households, NAT entries and faster paths

All runs shared a machine with a load average of 150 to 650.

## Rates

The push tree ranks households by their upload rates, and every keeper must derive the same tree. So the rate is in the signed address record, which is gossiped and cached already.

| Method | Announced for links of 20, 100 and 500 Mbit/s |
| --- | --- |
| The peak of real traffic | Nothing for an idle device, so a busy slow link won |
| 4 MB of padding within the windows | 16, 67 and 134 on a quiet machine. During the setup of 60 peers, 2 to 34 for all three: a busy process looked like a queue. |
| Bursts of 128 KiB to 2 MiB outside the windows, and the household's maximum (chosen) | At full size 17, 67 to 134, and 268 |

A burst's size divided by its time is a lower bound whatever delays it, so the maximum of several is safe. The spacing of arrivals is not: a stalled receiver reads a burst at once.
Samples of one round trip had that fault too (33 for 20), so traffic now counts only over a whole second. A device whose three neighbors are all slow still announces too little, until its traffic shows more.

A household is a hash of the subnet and the external IP. Behind a provider's NAT, two homes with the same subnet share one. They then dial each other's private addresses in vain, and share a rate.

## NAT entries

Four devices shared a router, and 24 of 34 went silent. Each retry had a new source port, and Linux keeps an unanswered entry for two minutes. A budget of dials for the household
cannot go below one for each absent device and minute without breaking the 90 s of convergence. So the retries share a port instead, which changes after ten minutes.

| Entries in the router | Before the outage | Peak | After four minutes |
| --- | --- | --- | --- |
| 8402b36 | 168 | 1,219 | 825 |
| Now | 182 | 308 | 142 |

Only Linux's NAT was tested. The retries do not use the listening port, whose old entry can block it.

`IP_BIND_ADDRESS_NO_PORT` lets the dials of a peer that listens on one IP share source ports. Its gain was not measured here.

## A faster path

An interface's speed is not available on every system, and says nothing about a switch or the other end. So the dialer times both paths. A running transfer makes the present path
seem slower, so a link never returns within ten minutes to a route that it has left.

## Idle traffic (T34)

An idle laptop sent and received 53 and 55 MB a day, and 8402b36 beside it 49. The 166 to 185 MB that were reported for that release did not recur. A capture of two minutes had 17 MB a day of
unanswered dials and 43 MB on ten links, so the links are where to look.

## Next

After a partition heals, a peer's 24 far dials all succeed, although its rings need a few. Canceling those in flight once a ring closes should halve the links of that moment.
