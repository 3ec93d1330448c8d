# The checker took a renamed conflict copy for a removed file

- Found by: `features`, seed 425104.
- Symptom: "removed a file that is back at the end".
- Cause: The checker was wrong. A folder had one version as `edits/3` and as its conflict copy, because the other side had not been written yet. The workload renamed the copy, and then removed `edits/3`. Only the renamed file remained.
- Fix: Such a rename by the removing peer excuses the bytes, unless a rename also involved them at the removed path.
- Test: `TestRenamedConflictCopySurvivesTheRemovalOfItsDuplicate`. The recorded history passes.
