# A delete in a plain library was undone if another device's conversion had arrived

- Found by: a failure of `TestPlainDirectoryThatTwoDevicesChangeBecomesTwoWholeBundles`, in 1 of 100 runs on a loaded machine.
- Symptom: The library without the deleted member was in no version and no conflict.
- Cause: The project no longer listed the member, so the folder forgot its record. A conversion that was attempted after that took the directory for unchanged.
- Fix: That record waits for the conversion, like every other local change in the directory.
- Test: `TestDeleteInAPlainLibraryOutlastsADelayOfItsConversion`, which failed 5 of 5 runs before.
