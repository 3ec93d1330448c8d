# A removed file returns if the directory that had its name is moved away

- Found by: seed 2937 of the folder simulation, with narrower exemptions. 2ad0fa0 has the bug too.
- Symptom: A file has a conflict name because a directory has its real one. A user moves that directory away and removes their parent before the
  next scan. No delete is published, and the file returns under its real name. No bytes are lost.
- Cause: The move gave the version its real name, so the copy had no remote entry, and its record was dropped without a delete.
- Fix: The delete is published if the same claim has the real name and no recorded file is there. That name is not written meanwhile.
- Test: `TestDeleteOfAFileSurvivesTheMoveOfTheDirectoryThatHadItsName`, and its variant with an incoming move.
