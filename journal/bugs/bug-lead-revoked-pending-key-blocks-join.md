# A revoked pending key blocked every later `join`

- **Found by** a model tester who followed others' leads.
- **Symptom.** A `join` failed after the admission, its device was revoked, and each later `join` in that directory was refused.
- **Cause.** A repeated `join` always reused `pending.key`.
- **Fix.** It first asks the issuer whether that key is revoked, and then replaces it. So does a repeated rejoin.
- **Test.** `TestJoinReplacesAPendingKeyThatIsRevoked`.
