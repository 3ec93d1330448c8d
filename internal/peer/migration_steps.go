package peer

// listFileMigrationSteps returns the steps that run while the directory is locked, and only the configuration,
// the device key and the credentials have been read.
func listFileMigrationSteps() []migrationStep {
	return []migrationStep{}
}

// listStoreMigrationSteps returns the steps that run after the recovery of the store, and before the peer
// connects to others. A change of an index table needs no step: raise the version of its store.IndexOwner.
func listStoreMigrationSteps() []migrationStep {
	return []migrationStep{
		{"list the reinstated devices", (*Peer).logReinstatedByUpgrade},
	}
}
