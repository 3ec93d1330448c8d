# `purge_delay = "6m"` was six minutes

- **Found by** a model tester that read the code.
- **Symptom.** A device whose operator meant months would delete purged bytes almost at once.
- **Cause.** Only times refused that spelling, and durations did not.
- **Fix.** This setting refuses `1m` to `24m`, and names both spellings. In the other durations, minutes destroy nothing.
- **Test.** `TestLoadNamesLineAndCause`.
- **Cost.** A peer with such a value does not start until it is rewritten. pmesh itself writes `6m0s`, which is accepted.
