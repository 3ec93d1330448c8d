# A put while catching up ignored the bundle patterns

- Found by: a model tester of the operator's tools.
- Symptom: An excluded directory became a bundle and displaced the other members' files.
- Cause: The import used the default patterns.
- Fix: It uses the stored patterns. The catch-up state remembers whether a project had only the defaults; if neither is known, a directory with a
  bundle's name is refused.
- Test: `TestPutWhileCatchingUpRefusesABundleWhosePatternsAreLost`.
- Costs and attempts: A new subscriber cannot put a bundle until it has caught up. A directory that only an unknown pattern matches is still saved
  file by file, and converts with its next save.
