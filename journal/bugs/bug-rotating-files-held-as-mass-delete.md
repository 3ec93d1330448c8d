# Rotating files were held as a mass delete

- **Symptom.** A program added 50 files a second and deleted each after 2 s. The folder held all deletes.
- **Cause.** Absences are gathered for up to 10 s, and additions offset only the deletes that had already been published.
- **Fix.** The additions during the gathering offset its deletes. Exempting all files of the series would have passed the delete of a card that was just copied.
- **Tests.** `TestRotatingFilesAreNoMassDelete` and `TestDeleteOfFilesThatWereJustAddedIsAMassDelete`.
