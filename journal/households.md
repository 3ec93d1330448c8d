# The main job at full size

## The question for many machines

One machine holds 150 peers, but their CPU time and the emulated links share its cores and its disk. How long do edits and clips
take among 600 peers in 140 households, each on a machine of its own, before and after the new transfer scheduling, and why are the last ones last?
A rehearsal on five machines first checks the routers, the clocks and the depth of the links' queues.
