# Smaller bugs of the clients

Model testers left these as leads, except the last two, which the model that fixed them found. Each was reproduced by its test.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `client.PutFile` failed on content longer than `Size`, but the peer saved its start. | The excess was noticed after `Size` bytes had been sent. | The last bytes are withheld until the content has ended. Only content that states its length gets the connection itself. | `TestContentThatExceedsItsSizeIsNeverSentWhole` |
| An offload of a synced directory to its own remote path failed on each run. | The folder wrote the new manifest to the card. | It is refused at the start. | `TestCardThatIsSyncedWithItsDestinationIsRefused` |
| An offload that could not list its destination left an earlier card's safe verdict. | The placeholder was declared after the listing. | It is declared first. | `TestCardWhoseDestinationCannotBeListedLeavesAPlaceholder` |
| An absent directory of a stand-alone manifest was no mismatch. | Only histories were checked for directories. | Both use one check. | `TestAbsentDirectoryOfAStandaloneManifestIsAMismatch` |
| For a card of only ignored files, `offload` named the directory as its manifest. | An empty manifest is not written. | It names none. | `TestCardOfOnlyIgnoredFilesNamesNoManifest` |
| Ctrl-C did not end `mount` while a container that had started meanwhile was running. | The library's unmount waits for every copy of the mount. | The mount is always detached. | `TestUnmountDoesNotWaitForAnotherMountNamespace` |
