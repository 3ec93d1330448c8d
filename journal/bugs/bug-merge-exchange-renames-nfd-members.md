# An exchange renamed members to Unicode form NFC

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** Git no longer found the author's branch.
- **Cause.** The staged bundle used the paths of the manifest.
- **Fix.** It uses the local spelling of each path that exists. A device that never had the name still gets form NFC.
- **Test.** `TestExchangeKeepsTheUnicodeFormOfLocalNames`.
