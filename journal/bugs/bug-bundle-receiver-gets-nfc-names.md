# Bug: bundle-receiver-gets-nfc-names

**Found by.** The model that fixed the renaming of NFD members by an exchange.

**Symptom.** A bundle member whose name is in Unicode form NFD gets its NFC name on other devices. A program that opens it by the original bytes does not find it on Linux.

**Cause.** The manifest stores member paths only in NFC.

**Fix.** None was attempted; the bug is open. A fix has to record the original form in the manifest.

**Tests.** `TestReceiverGetsTheUnicodeFormOfAMemberName`, which is expected to fail.
