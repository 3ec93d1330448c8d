# A founder with only its keys served an empty project

- Found by: a model tester of the operator's tools.
- Symptom: `wait` and `get` exited with 0.
- Cause: Its credentials name no other device, so it took itself for the only one.
- Fix: Subscriptions without a catch-up state or claims show the loss. No project then catches up by being alone, until another device is known.
- Test: `TestAcceptEndsTheCatchUpOfOnlyOneProject`.
- Costs and attempts: A founder that really is alone needs `project accept`.
