# The pacer held an uplink at 3% of its rate

- **Found by** a trace of the `cooperative` workload. [repair-time](../repair-time.md) had seen 7 to 16% without finding the cause.
- **Symptom.** An author sent 50 to 100 kB/s for 300 s, and 2.2 MB/s once the others had finished. 13 of its 23 links were relayed.
- **Cause.** The queue delay was the median over all links. If most pass through a busy relay, or their acknowledgments through a busy uplink, sending less never removes it.
  The ambient delay did not cover that, because it is a minimum.
- **Fix.** The estimate is at most twice the median of the least delayed link, since every link passes through the own uplink.
- **Failed attempt.** The least delayed link alone let the queue of 8 links at 1 Mbit/s grow to 337 ms.
- **Test.** `TestPacerFillsASharedUplinkWithAShortQueue/remote_queues`: the share of the uplink rose from 0.03 to 0.99.
- **Cost.** None in the other cases of that test. The benchmarks of shared links were not repeated.
