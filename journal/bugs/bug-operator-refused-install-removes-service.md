# A refused `service install` uninstalled the service

- **Found by** a model tester of the operator's tools.
- **Symptom.** With `serve` running by hand, the command failed and left no service.
- **Cause.** It uninstalled first, because only then does a running peer show that it is not the service's.
- **Fix.** It only stops the service before the check, and a later failure says that none is installed. The first attempt installed the service again after the refusal, which also started a second `serve`. The systemd unit also restarts after SIGHUP, which `Restart=on-failure` counts as a clean exit. Neither was run under a real systemd.
- **Test.** `TestRefusedReinstallKeepsTheService`.
