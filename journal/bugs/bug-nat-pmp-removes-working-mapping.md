# NAT-PMP removed a working mapping every 20 s

- **Found by** a model tester that read the code, and shown with a mock gateway. No real router was tried.
- **Symptom.** While the known port was refused, a gateway that chooses ports itself gave the peer another external port at each renewal, so invites and address records were outdated after 20 s.
- **Cause.** A gateway answers with the existing mapping of an internal port, so each request for the known port removed the substitute first.
- **Fix.** The known port is first requested for a temporary listener. The mapping moves only if that is granted.
- **Test.** `TestNATPMPKeepsItsMappingUntilTheRequestedPortIsFree`.
- **Cost.** For a moment in each such renewal, the router forwards a port to a listener that accepts nothing.
