# Slow dials caused further dials

- **Found by** a profile of a setup of 1,000 peers that took six minutes on [a starved machine](../heal-convergence.md).
- **Cause.** After 400 ms, a ring also dials later successors, up to 24 at once. If the processor is what slows the dials, those handshakes slow it more.
- **Fix.** If the last four successful dials were all slow, a ring waits twice as long as the fastest of them took, at most 4 s. One fast dial, a network change or 30 s without a success end that.
- **Test.** `TestSlowDialsThatSucceedCauseNoFurtherDials`: with dials of 3 s, new rings took 24 dials, and now take 3. The setup of 1,000 starved peers was not timed again.
- **Cost.** On such a device, each step past silent successors takes up to 4 s instead of 0.4 s. The first dials after a start have no samples, and widen as before.
