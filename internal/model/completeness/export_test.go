package completeness

const MinStaleKeyCount = minStaleKeyCount

func (t *Tracker) IsResolving() bool { return t.resolver.IsBusy() }
