package store

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Privacy is the part of a project's history that decides its scopes.
type Privacy uint8

// The values of Privacy. As the catalog grows, the scopes of a project only grow, so a blob that was present stays present.
const (
	// PrivacyUnknown is that of a project whose creation is not known.
	PrivacyUnknown Privacy = iota
	// PrivacyNever selects the open scope.
	PrivacyNever
	// PrivacyFromCreation selects the project's own scope.
	PrivacyFromCreation
	// PrivacyAfterCreation selects the project's own scope, and the open one for the blobs that are already there.
	PrivacyAfterCreation
)

type viewKind uint8

const (
	viewOneScope viewKind = iota
	viewProject
	viewAllScopes
)

// view selects the scopes of a Store. The zero value selects the open scope.
type view struct {
	kind    viewKind
	scope   Scope      // of viewOneScope
	project ClaimScope // of viewProject
}

// ForProject returns the view of the store through which all blobs of a project are read and written. Its methods
// that take or visit refs apply to the project's scopes at the time of the call. All other methods, such as Compact,
// Scrub, Stats and Close, apply to the whole store. A view needs no release.
func (s *Store) ForProject(project [blob.RefSize]byte) *Store {
	return &Store{sharedState: s.sharedState, view: view{kind: viewProject, project: project}}
}

// InScope returns a view of one scope.
func (s *Store) InScope(scope Scope) *Store {
	return &Store{sharedState: s.sharedState, view: view{scope: scope}}
}

// InAllScopes returns a view that finds every blob. It is for local work that belongs to no project. Nothing that it
// finds may reach another device without a check of the blob's project.
func (s *Store) InAllScopes() *Store {
	return &Store{sharedState: s.sharedState, view: view{kind: viewAllScopes}}
}

// ListScopes returns the scopes of the view in the order of lookups. New blobs go to the first. The caller must not
// change the result.
func (s *Store) ListScopes() []Scope {
	switch {
	case s.view.kind == viewProject:
		return s.listProjectScopes(s.view.project)
	case s.view.kind == viewAllScopes:
		return s.ListStoredScopes()
	case s.view.scope.IsOpen():
		return s.listOpenScope()
	}
	return []Scope{s.view.scope}
}

func (s *Store) listOpenScope() []Scope { return s.ListStoredScopes()[:1:1] }

// listProjectScopes keeps the blobs of a project's own scope visible even if the catalog has lost a claim.
func (s *Store) listProjectScopes(project ClaimScope) []Scope {
	own, privacy := DeriveScope(project), PrivacyNever
	if s.getPrivacy != nil {
		privacy = s.getPrivacy(project)
	}
	switch isPrivate := privacy == PrivacyFromCreation || privacy == PrivacyAfterCreation; {
	case own.IsOpen() || (!isPrivate && !s.locations.hasScope(own)):
		return s.listOpenScope()
	case privacy == PrivacyFromCreation || privacy == PrivacyUnknown:
		return []Scope{own}
	}
	return []Scope{own, {}}
}

// SharesScopeWith reports whether a blob of the view can also be one of other.
func (s *Store) SharesScopeWith(other *Store) bool {
	scopes := other.ListScopes()
	return slices.ContainsFunc(s.ListScopes(), func(scope Scope) bool { return slices.Contains(scopes, scope) })
}

// findLocation looks ref up in the scopes of the view.
func (s *Store) findLocation(ref blob.Ref) (found location, err error) {
	for _, scope := range s.ListScopes() {
		found, err = s.locations.findLocation(blobKey{scope, ref})
		if found = s.hideOffline(found); found.isPresent() || err != nil {
			break
		}
	}
	return found, err
}

// findLocations looks refs up in the scopes of the view.
func (s *Store) findLocations(refs []blob.Ref) ([]location, error) {
	scopes := s.ListScopes()
	found, err := s.findOnlineLocations(buildKeys(scopes[0], refs))
	for scopes = scopes[1:]; len(scopes) > 0 && err == nil; scopes = scopes[1:] {
		var keys []blobKey
		var indexes []int
		for index, stored := range found {
			if !stored.isPresent() {
				keys, indexes = append(keys, blobKey{scopes[0], refs[index]}), append(indexes, index)
			}
		}
		var later []location
		later, err = s.findOnlineLocations(keys)
		for position, index := range indexes {
			if later[position] != (location{}) {
				found[index] = later[position]
			}
		}
	}
	return found, err
}

func (s *Store) findOnlineLocations(keys []blobKey) ([]location, error) {
	found, err := s.locations.findLocations(keys)
	if s.disks.findOffline() != nil {
		for index := range found {
			found[index] = s.hideOffline(found[index])
		}
	}
	return found, err
}

// assignScopes sets the scope of each blob of writes, which form one group. It selects the scopes of each project once,
// and after all earlier groups of the pack class, so no claim is stored and indexed in two scopes.
func (s *Store) assignScopes(writes []*pendingWrite) error {
	scopesByView := map[view][]Scope{}
	for _, write := range writes {
		var fallbackIndexes []int
		var current view
		var scopes []Scope
		isCloned := false
		for index := range write.Records {
			record := &write.Records[index]
			if selected := write.selectView(record); scopes == nil || selected != current {
				if current, scopes = selected, scopesByView[selected]; scopes == nil {
					scopes = (&Store{sharedState: s.sharedState, view: selected}).ListScopes()
					scopesByView[selected] = scopes
				}
			}
			if scopes[0].IsOpen() || record.Kind == KindDecision || !record.Scope.IsOpen() {
				continue
			}
			if !isCloned { // The records belong to the caller.
				write.Records, isCloned = slices.Clone(write.Records), true
			}
			if write.Records[index].Scope = scopes[0]; len(scopes) > 1 {
				fallbackIndexes = append(fallbackIndexes, index)
			}
		}
		if err := s.keepOpenBlobs(write.Records, fallbackIndexes); err != nil {
			return err
		}
	}
	return nil
}

// selectView returns the view that decides the scope of one of the request's records.
func (w *pendingWrite) selectView(record *Record) view {
	switch {
	case record.Project != ClaimScope{}:
		return view{kind: viewProject, project: record.Project}
	case w.view == view{} && w.Project != ClaimScope{}:
		return view{kind: viewProject, project: w.Project}
	}
	return w.view
}

// keepOpenBlobs gives the open scope to those of the records at indexes that it already has.
func (s *Store) keepOpenBlobs(records []Record, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	keys := make([]blobKey, len(indexes))
	for position, index := range indexes {
		keys[position].ref = records[index].Ref
	}
	found, err := s.findOnlineLocations(keys)
	for position, index := range indexes {
		if found[position].satisfies(records[index].Kind) {
			records[index].Scope = Scope{}
		}
	}
	return err
}
