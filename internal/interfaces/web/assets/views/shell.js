// The sidebar and the header, which every view shares.

import { createButton } from '../actions.js';
import { endSession, getMeshJson } from '../api.js';
import { renderBadge, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCount, getProjectName } from '../format.js';
import { renderIcon } from '../icons.js';
import { describeError, describeProjectState, formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { formatRoute, parseRoute } from '../router.js';
import { state } from '../state.js';
import { loadConflicts } from './conflicts.js';
import { assessRisk } from './risk.js';
import { renderPurgeNotice } from './purges.js';

const sections = [
  { view: 'projects', label: 'Projects', icon: 'projects' },
  { view: 'folders', label: 'Folders and drive', icon: 'directory' },
  { view: 'search', label: 'Search', icon: 'search' },
  { view: 'log', label: 'Changes', icon: 'restore' },
  { view: 'conflicts', label: 'Conflicts', icon: 'conflict' },
  { view: 'activity', label: 'Activity', icon: 'activity' },
  { view: 'health', label: 'Health', icon: 'health' },
  { view: 'pool', label: 'Pool', icon: 'pool' },
  { view: 'space', label: 'Space', icon: 'space' },
  { view: 'devices', label: 'Devices', icon: 'device' },
];

function describeProject(project) {
  const { tone, label } = state.error ? describeProjectState('unknown') : (assessRisk(project, state.copiesSummary) ?? describeProjectState(project.state));
  return { name: project.name, tone, label };
}

function loadNavigation() {
  const { view, options } = parseRoute();
  const projects = state.projects.filter((project) => project.mode !== 'none').map(describeProject);
  return { currentView: view, currentProject: view === 'files' && getProjectName(options.path ?? ''), projects };
}

function renderProjectLink({ name, tone, label }, isCurrent) {
  return html.a(
    { href: formatRoute('files', { path: name }), 'aria-current': isCurrent && 'page' },
    renderIcon('directory'),
    html.span({ class: 'grow truncate' }, name),
    html.span({ class: `dot ${tone}`, role: 'img', 'aria-label': label, title: label }),
  );
}

export function renderSidebar() {
  const conflictCount = createRegion({
    isQuiet: true,
    intervalMs: 10_000,
    load: async (signal) => (await loadConflicts(signal).catch(() => [])).length,
    render: (count) => count > 0 && renderBadge('warning', count.toLocaleString()),
  });
  const navigation = createRegion({
    isQuiet: true,
    followsRoute: true,
    load: loadNavigation,
    render: ({ currentView, currentProject, projects }) => [
      html.div(
        { class: 'sections' },
        sections.map(({ view, label, icon }) =>
          html.a(
            { href: formatRoute(view), 'aria-current': view === currentView && 'page' },
            renderIcon(icon),
            html.span({ class: 'grow' }, label),
            view === 'conflicts' && conflictCount,
          ),
        ),
      ),
      projects.length > 0 &&
        html.div({ class: 'project-links' }, html.h2('On this device'), projects.map((project) => renderProjectLink(project, project.name === currentProject))),
    ],
  });
  const loadCopies = async (signal) => {
    state.copiesSummary = await getMeshJson('/v1/copies', signal).catch(() => state.copiesSummary);
  };
  const copiesLoader = createRegion({ isQuiet: true, intervalMs: 5000, maxIdleMs: 5000, load: loadCopies, render: () => null });
  return [html.div({ class: 'brand' }, html.img({ src: '/assets/logo.svg', alt: '' }), 'pmesh'), navigation, html.div({ hidden: true }, copiesLoader)];
}

function listWarnings() {
  if (state.error) return [describeError(state.error)];
  const warnings = (state.status.warnings ?? []).map(formatSentence);
  if (state.status.disk_full) warnings.push('The disk of this device is nearly full, so it has stopped receiving files.');
  if (state.status.catalog.state === 'catching_up') warnings.push('This device is catching up, so some projects and devices may not be listed yet.');
  return warnings;
}

function submitSearch(event) {
  event.preventDefault();
  location.hash = formatRoute('search', { name: new FormData(event.target).get('name').trim() });
  event.target.reset();
}

function signOut() {
  endSession();
  location.reload();
}

function describeConnection() {
  if (state.error) return ['danger', 'Not answering'];
  if (state.status.revoked) return ['danger', 'Revoked'];
  return state.status.link_count > 0 ? ['success', `${formatCount(state.status.link_count, 'device')} connected`] : ['neutral', 'No device connected'];
}

const renderConnection = ({ name, badge }) => html.div({ class: 'connection' }, html.strong({ class: 'truncate' }, name), renderBadge(...badge));

export function renderHeader() {
  const searchInput = html.input({ type: 'search', name: 'name', placeholder: 'Search all projects', 'aria-label': 'Search all projects', autocomplete: 'off' });
  return [
    html.div(
      { class: 'toolbar' },
      html.form({ role: 'search', onsubmit: submitSearch }, renderIcon('search'), searchInput),
      createRegion({ isQuiet: true, load: () => ({ name: state.status?.device_name, badge: describeConnection() }), render: renderConnection }),
      createButton('Sign out', signOut, { class: 'quiet' }),
    ),
    html.div({ role: 'status' }, createRegion({ isQuiet: true, load: listWarnings, render: (warnings) => warnings.map((warning) => renderNotice('warning', warning)) }), renderPurgeNotice()),
  ];
}
