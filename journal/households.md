# The main job at full size

## The question for many machines

One machine holds 150 peers, but their CPU time and the emulated links share its cores and its disk. How long do edits and clips
take among 600 peers in 140 households, each on a machine of its own, before and after the new transfer scheduling, and why are the last ones last?
A rehearsal on five machines first checks the routers, the clocks and the depth of the links' queues.

Once the default load no longer collapsed, the next question was where the limits lie at that size: with documents, 80 and 200 edits a second, and most devices behind NAT.
The shared machine had a load average of 150 to 1,800 at the time, so 150 peers on it could not answer that.
