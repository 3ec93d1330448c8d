# `wait` skipped projects that arrived while it ran

- **Found by** a model tester of recorded requests.
- **Symptom:** On a device that keeps all projects, it exited 0 without a new project.
- **Cause:** It listed the projects once, before the first link opened.
- **Fix:** Without names, it syncs the catalog and lists them again until none is new. Such a device also waits for a neighbor. An unknown name is still an error.
- **Test:** `TestWaitCoversAKeptProjectThatArrivesMeanwhile`.
