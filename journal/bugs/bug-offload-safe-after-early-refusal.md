# A card that was refused before its scan kept the safe verdict of the previous one

- **Found by** a model tester of the clients, by reading.
- **Symptom.** After `offload` refused a card that a folder syncs, or that contains the peer's directory, the page still called the destination safe to erase.
- **Cause.** Both checks preceded the placeholder.
- **Fix.** The placeholder is declared first. The check of the peer's directory has moved from the CLI into the offload for that.
- **Test.** `TestCardThatIsRefusedBeforeItsScanLeavesAPlaceholder`.
