# The checker rejected a substitute name beside a copy of a purged version

- Found by: `mixed`, seeds 341044 and 308005.
- Symptom: A folder ended with `shared/0/1~pm6b86b273ff`, which the project does not list.
- Cause: The checker was wrong. In 308005, `shared/0/1` was purged while a folder had it, and that peer's directory was then restored. Without a record the folder neither removes nor
  publishes such a file. It reported the file, and wrote the path's next version under a substitute, which it reported too. `docs/folders.md` states that result. The rule for `mixed` knew only the first report.
- Fix: If both are reported and the faults and purges explain the first, the substitute stands for the path, and must have exactly the project's bytes.
  The old rule accepted a reported substitute that was absent; the new one does not.
- Test: the six cases of `TestMixed` with "substitute" in their names. `pmesh-cluster check` of the recorded history of 308005 gives one violation before the change and none after it.
