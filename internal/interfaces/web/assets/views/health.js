// Shows the copies of every project of the mesh, worst first.

import { getMeshJson } from '../api.js';
import { renderBadge, renderEmptyState, renderHeading, renderHint, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCopies, formatCount, formatSize, formatTime } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { findProject } from '../state.js';
import { countExpiry, describeHealth } from './risk.js';

const maxListedFiles = 5;

function renderSummary(health) {
  const total = formatCount(health.project_count, 'project');
  if (health.state === 'healthy') return renderNotice('success', `No file is short of copies in ${total}.`);
  return renderNotice(
    'warning',
    health.short_project_count > 0 && html.p(`Short of copies: ${health.short_project_count} of ${total}.`),
    health.unknown_project_count > 0 && html.p(`Unknown: ${health.unknown_project_count} of ${total}.`),
  );
}

function formatFigures(project) {
  const figures = [project.pooled ? 'In the pool' : 'Not in the pool'];
  // Without an answer the counts are 0, which would read as an empty project.
  if (project.answered_by) {
    figures.push(`${formatCount(project.version_count, project.pooled ? 'version' : 'file')} (${formatSize(project.byte_count)})`);
    if (project.pooled) figures.push(`${formatCount(project.host_count, 'host')} of ${formatCount(project.member_count, 'member')}`);
  }
  figures.push(formatCount(project.keeper_count, 'keeper'));
  return figures.join(' · ');
}

function renderShortFiles({ short, short_count, pooled }) {
  const files = short.slice(0, maxListedFiles);
  const renderFile = (file) => renderListItem(file.path, file.old && 'An earlier version', html.span({ class: 'muted nowrap' }, formatCopies(file.copy_count)));
  return [
    html.ul({ class: 'list' }, files.map(renderFile)),
    short_count > files.length && renderHint(`And ${formatCount(short_count - files.length, pooled ? 'more version' : 'more file')}.`),
  ];
}

function renderProject(project) {
  const { tone, label } = describeHealth(project);
  const isSubscribed = ['keep', 'follow'].includes(findProject(project.project)?.mode);
  const title = isSubscribed ? html.a({ href: formatRoute('files', { path: project.project }) }, project.project) : project.project;
  return html.li(
    { class: 'card stack' },
    html.div({ class: 'row' }, html.h2({ class: 'grow' }, title), renderBadge(tone, label)),
    html.small({ class: 'muted' }, formatFigures(project)),
    project.reasons.map((reason) => html.p(formatSentence(reason))),
    project.unavailable_old_count > 0 && html.p(`No reachable device has ${formatCount(project.unavailable_old_count, 'replaced or deleted version')}.`),
    renderShortFiles(project),
  );
}

function renderReport({ health, countTime }) {
  if (health.projects.length === 0) return renderEmptyState('projects', 'No projects yet', 'There are no copies to count.');
  return [renderSummary(health), html.ul({ class: 'stack', 'aria-label': 'Projects, worst first' }, health.projects.map(renderProject)), renderHint(`Counted ${countTime}.`)];
}

/** Omits the healthy projects. A shortage stays, because it is still worth acting on. */
function renderExpiredReport({ health, countTime }) {
  const projects = health.projects.filter((project) => project.state !== 'healthy');
  return [
    renderNotice('neutral', 'Counting the copies again…', projects.length > 0 && ` These projects were short or unknown on ${countTime}.`),
    html.ul({ class: 'stack' }, projects.map(renderProject)),
  ];
}

export function renderHealth() {
  return [
    renderHeading('Health', 'The copies of every project in the mesh, worst first.'),
    createRegion({
      ...countExpiry,
      intervalMs: 2000,
      expires: () => true,
      renderExpired: renderExpiredReport,
      loadingText: 'Counting the copies…',
      unknownText: 'The copies cannot be counted while pmesh is not answering.',
      load: async (signal) => ({ health: await getMeshJson('/v1/health', signal), countTime: formatTime(Date.now()) }),
      render: renderReport,
    }),
  ];
}
