# `check` failed while any project was catching up

**Symptom.** `check` exited with `catching_up`, naming no project, although every file had enough copies in projects that were ready.

**Cause.** It searches all subscribed projects, and the first that refused ended the request.

**Fix.** It skips such a project. Only if a file then has too few copies does it fail, and it names the project, which may have more.
