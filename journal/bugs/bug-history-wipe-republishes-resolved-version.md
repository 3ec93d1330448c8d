# A wiped folder published a resolved version over a newer edit

- Found by: a model tester of recorded requests.
- Symptom: Another member's old version took the name again, as a new file.
- Cause: The lost claim of a resolution counted as an unsent save, and had no ancestry.
- Fix: A lost version that only repeats a stored one is recorded as that one. A version that the device wrote by a command or a merge gets an
  ancestry.
- Test: `TestWipedResolutionDoesNotRevertALaterEdit`, `TestWipedPutSupersedesTheVersionThatItReplaced`.
