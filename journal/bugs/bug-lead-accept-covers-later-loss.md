# An acceptance covered a loss that its rebuild found

- **Found by** a model tester of the store's fixes, by reading.
- **Symptom:** a second damaged claim that the rebuild after `project accept` found opened no gap.
- **Cause:** the peer repeated the acceptance after that rebuild, whatever it had found.
- **Fix:** the store reports no accepted project if the start has recorded a further loss.
- **Test:** `TestAcceptanceDoesNotCoverALossThatItsRebuildFinds`.
- **Cost:** the project then catches up, and may need another `accept`.
