# A put while catching up saved each clip as its directory

- Found by: a model tester of clients.
- Symptom: `put CLIP film/day1` exited with 0 and saved the clip under the name `day1`, over the previous one.
- Cause: The command took a lookup that failed with `catching_up` for "not a directory".
- Fix: It exits with 4 unless the destination ends with a slash or with the name of the file, or `--base` is given.
- Test: `TestPutWhileCatchingUpRefusesOnlyAnAmbiguousDestination`.
- Costs and attempts: A put under another name is refused while catching up, except from stdin. Allowing equal extensions was considered and rejected
  as another guess.
