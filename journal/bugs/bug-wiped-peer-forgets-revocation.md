# A wiped or restored peer accepted a revoked device (open for a restore of the whole directory)

- **Found by** a model that read the journal and the docs.
- **Symptom.** The revoked device opened a link, and its claims were then valid everywhere.
- **Cause.** The revocation was only in the lost store.
- **Fix.** The file `revocations` holds a copy of each revocation with its author's chain of admissions. A start applies them before it listens, and stores those that the store lacks. That covers a wiped, restored or damaged store.
- **Test.** `TestWipedPeerRefusesARevokedDevice`, `TestWipedPeerKeepsAReceivedRevocationWithTheAdmissionsOfItsAuthor`, `TestDamagedRevocationFileIsWrittenAgain`.
- **Cost.** One small file, written after each revocation.

## Why a restore of the whole directory has no fix

A server and a laptop form a mesh, and the server's directory is backed up. In history 1 the server then revokes the laptop; in history 2 it does not.
In both, its disk dies, the backup is restored, and the laptop connects. The server's files and all messages are equal, because a thief sends no revocation.
History 1 needs a refusal. History 2 needs the link, since the laptop has the only copy of the later work and no other device exists to ask. A hold is a refusal here.
The same holds for a disk that took no write while the revocation arrived. `TestPeerThatIsRestoredToBeforeARevocationRefusesTheDevice` is expected to fail.
