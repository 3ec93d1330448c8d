// Tells which projects have too few copies.

import { buildUrl, getMeshJson } from '../api.js';
import { formatCopies } from '../format.js';
import { formatSentence } from '../messages.js';
import { state } from '../state.js';

/** Region options with which a count is withdrawn 15 s after its load, unless the next load has confirmed it. */
export const countExpiry = { maxIdleMs: 5000, confirmationTimeoutMs: 10_000 };

export const isPooled = (project) => project.copies > 0 && project.host_count > 0;
const isPoolHealthy = () => state.status?.health?.state === 'healthy';

/** Returns the tone and label for a project of GET /v1/health. Only the state "healthy" can have the tone "success". */
export function describeHealth(health) {
  const copies = `${health.least_copy_count} of ${formatCopies(health.copies)}`;
  if (health.state === 'short') return { tone: health.least_copy_count <= 1 ? 'danger' : 'warning', label: copies };
  if (health.state !== 'healthy') return { tone: 'warning', label: 'Copies unknown' };
  if (health.version_count === 0) return { tone: 'neutral', label: 'No files' };
  if (health.copies === 1) return { tone: 'warning', label: copies };
  return { tone: health.shared_member_count > 0 ? 'info' : 'success', label: copies };
}

/** Returns the health of the projects for which isSelected is true. */
export async function loadHealth(isSelected, signal) {
  const names = state.projects.filter(isSelected).map((project) => project.name);
  return names.length > 0 ? (await getMeshJson(buildUrl('health', '', { project: names }), signal)).projects : [];
}

/** Counts the pooled projects one by one only if the pool is not healthy. */
export const loadPooledHealth = (signal) => loadHealth((project) => !isPoolHealthy() && isPooled(project), signal);

/** Returns the summary for assessRisk. */
export async function loadCopiesSummary(signal) {
  const [summary, health] = await Promise.all([getMeshJson('/v1/copies', signal), loadPooledHealth(signal)]);
  return { ...summary, health };
}

const assessHealth = (health) => health && health.state !== 'healthy' && { ...describeHealth(health), advice: health.reasons.map(formatSentence).join(' ') };

function assessPooledRisk(project, health) {
  if (project.copies === 1 && project.keeper_count === 0) return { tone: 'danger', label: 'Only one copy', advice: 'One failed disk could lose files. Keep this project, or ask an administrator to raise its number of copies.' };
  return health || isPoolHealthy() ? null : { tone: 'neutral', label: 'Copies not confirmed', advice: 'Some project in the pool is short of copies or not counted yet. See Health.' };
}

function describeShortage({ reason, keeper_count: keeperCount }, minCopies) {
  if (keeperCount < minCopies) return 'Ask another member to keep this project.';
  return reason ? formatSentence(reason) : 'Some devices that keep it lack files. Check its copies to see which.';
}

/**
 * Returns the tone, label and advice for a project at risk, or null. summary is the result of loadCopiesSummary, or a part of it.
 * Without it only the number of keepers and the health of the whole pool count.
 */
export function assessRisk(project, summary) {
  const health = summary?.health?.find((item) => item.project === project.name);
  if (isPooled(project)) return assessHealth(health) || assessPooledRisk(project, health);
  const shortage = summary?.below_min_copies?.find((item) => item.project === project.name);
  if (project.keeper_count === 0) return { tone: 'danger', label: 'No keeper', advice: 'No device keeps this project, so it may have no full copy. Keep it here, or ask another member to.' };
  if (project.keeper_count === 1) return { tone: 'danger', label: 'Only one keeper', advice: 'One failed disk could lose this project. A second device should keep it.' };
  if (summary?.unchecked?.includes(project.name)) return { tone: 'warning', label: 'Copies not counted', advice: 'Too few devices confirm all of it. Check its copies to count each file.' };
  if (!shortage) return assessHealth(health) || null;
  if (shortage.catching_up) return { tone: 'neutral', label: 'Copies not counted', advice: 'They can be counted once this device has caught up.' };
  return {
    tone: shortage.copy_count <= 1 ? 'danger' : 'warning',
    label: `${shortage.copy_count} of ${formatCopies(summary.min_copies)}`,
    advice: describeShortage(shortage, summary.min_copies),
  };
}
