# Container networks displaced a server's addresses

- **Found by:** a model tester of membership and networking.
- **Symptom:** With 16 bridges, invites had no usable address.
- **Cause:** The 16 addresses of a record were the numerically least.
- **Fix:** If they do not all fit, public addresses and those of the default route's interface come first.
- **Test:** `TestContainerNetworksDoNotDisplaceTheUplinksAddress`.
