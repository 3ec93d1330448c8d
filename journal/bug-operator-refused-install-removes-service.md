# A refused `service install` uninstalled the service

- **Found by** a model tester of the operator's tools.
- **Symptom.** With `serve` running by hand, the command failed and left no service.
- **Cause.** It uninstalled first, because only then does a running peer show that it is not the service's.
- **Fix.** After that refusal it installs the service again, and any other failure says that none is installed. The systemd unit also restarts after SIGHUP, which `Restart=on-failure` counts as a clean exit. Neither was run under a real systemd.
- **Test.** `TestRefusedReinstallKeepsTheService`.
