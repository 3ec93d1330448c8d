# `service uninstall` through a symlink left the service

- **Found by** a model tester that read the code.
- **Symptom.** It exited 0, and the peer started again at the next login.
- **Cause.** The service's name is a hash of the path as it was given.
- **Fix.** If no service has that name, the installed definitions are searched for the same directory. Names did not change, so older installations are found too.
- **Test.** `TestServiceIsFoundThroughAnotherSpellingOfItsDirectory`, `TestEachDefinitionNamesItsDirectory`.
