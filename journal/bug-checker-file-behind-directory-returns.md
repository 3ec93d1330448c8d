# A removed file returns if the directory that had its name is moved away

- Found by: seed 2937 of the folder simulation, with narrower exemptions. 2ad0fa0 has the bug too.
- Symptom: A file has a conflict name because a directory has its real one. A user moves that directory away and removes their parent before the
  next scan. No delete is published, and the file returns under its real name. No bytes are lost.
- Cause: Not diagnosed.
- Open: There was no time for an attempt.
- Test: `TestDeleteOfAFileSurvivesTheMoveOfTheDirectoryThatHadItsName`, which expects the failure.
