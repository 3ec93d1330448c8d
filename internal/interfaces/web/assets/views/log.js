// Lists who changed what in a directory or in all projects, newest first.

import { createButton, showDialog } from '../actions.js';
import { buildUrl, getJson } from '../api.js';
import { renderActions, renderEmptyState, renderField, renderHeading, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatDuration, formatSize, formatStartOfDay, formatTime, getBaseName } from '../format.js';
import { createRegion } from '../region.js';
import { formatChangedRoute, formatRoute } from '../router.js';
import { isComparableText, renderDifferences } from './compare.js';
import { renderRouteLink } from './entries.js';
import { renderOmittedProjects } from './scope.js';

// Each function returns the predicate of a sentence about the change. link names its entry.
const predicates = {
  add: (link) => ['added ', link],
  edit: (link) => ['edited ', link],
  delete: (link) => ['deleted ', link],
  restore: (link) => ['restored ', link],
  move: (link, { from, to }) => ['moved ', link, from && ` from ${from}`, ` to ${to}`],
  merge: (link) => ['merged concurrent edits of ', link],
  keep: (link, { device }) => ['chose an existing version of ', link, device && `, discarding the change by the device ${device}`],
  tag: (link, { tag }) => [`added the tag “${tag}” to `, link],
  untag: (link, { tag }) => [`removed the tag “${tag}” from `, link],
  set: (link, { attribute, value }) => [`set “${attribute}” to “${value}” on `, link],
  unset: (link, { attribute }) => [`removed “${attribute}” from `, link],
  lock: (link) => ['locked ', link],
  unlock: (link, { device }) => (device ? [`ended the lock of the device ${device} on `, link] : ['unlocked ', link]),
  revert: (link, { device }) => [`undid the changes by the device ${device} in `, link],
  purge: (link, { purge }) => [`ordered a purge of ${formatCount(purge.version_count, 'version')} in `, link],
  prune: (link, { purge }) => [`ordered a prune of ${formatCount(purge.version_count, 'version')} in `, link],
};

function createDifferencesButton({ kind, path, claim, size, directory, timestamp }) {
  const name = getBaseName(path);
  if (size === undefined || directory || kind === 'add' || kind === 'restore' || !isComparableText({ name, size, type: 'file' })) return null;
  const showDifferences = () =>
    showDialog({ title: `“${name}” on ${formatTime(timestamp)}`, isWide: true, content: renderDifferences(path, { new_version: claim }, ['Before', 'After']) });
  return createButton('Differences', showDifferences, { icon: 'eye', 'data-key': `${claim} ${path}` });
}

const describePurgeState = ({ state, remaining_seconds: seconds = 0 }) => (state === 'pending' ? `takes effect here in ${formatDuration(seconds)}` : state);

function renderChange(change) {
  const link = renderRouteLink({ item: change.path }, { class: 'link' }, change.path);
  const subject = change.kind === 'merge' ? 'pmesh' : change.member;
  const details = [formatTime(change.timestamp), change.author_name, change.size !== undefined && formatSize(change.size), change.purge && describePurgeState(change.purge)];
  const warning = change.stale_save && `This save may have removed changes by ${change.stale_save.members.join(', ')}, because the editor had an older version open. They are in the file’s history.`;
  return renderListItem(
    [html.strong(subject), ' ', predicates[change.kind](link, change), warning && renderNotice('warning', warning)],
    details.filter(Boolean).join(' · '),
    createDifferencesButton(change),
  );
}

function renderPage({ changes, next_cursor: cursor }) {
  if (changes.length === 0) return renderEmptyState('restore', 'No changes', 'Nothing that this device knows of matches these filters.');
  return [
    html.ol({ class: 'list card', 'aria-label': 'Changes' }, changes.map(renderChange)),
    cursor && renderActions(html.a({ class: 'button', href: formatChangedRoute({ cursor, item: undefined }) }, 'Older changes')),
  ];
}

function renderForm(path, { member, since }) {
  const submitFilters = (event) => {
    event.preventDefault();
    location.hash = formatRoute('log', { path, ...Object.fromEntries(new FormData(event.target)) });
  };
  return html.form(
    { class: 'card search-form', onsubmit: submitFilters },
    renderField('Member', html.input({ name: 'member', value: member, placeholder: 'Anyone' })),
    renderField('Since', html.input({ name: 'since', value: since, type: 'date' })),
    html.button({ class: 'primary' }, 'Show'),
  );
}

export function renderLog({ path, member, since, cursor }) {
  const load = (signal) => getJson(buildUrl('log', path, { member, since: formatStartOfDay(since), cursor }), signal);
  return [
    renderHeading('Changes', path ? `In ${path}` : 'In every project that this device keeps or follows.'),
    renderForm(path, { member, since }),
    !path && renderOmittedProjects(),
    createRegion({ load, render: renderPage, intervalMs: 3000 }),
  ];
}
