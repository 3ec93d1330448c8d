// Polls the peer's status. An event stream would use up one of the browser's six connections for each open tab.

import { ApiError, createUnreachableError, getJson } from './api.js';
import { getProjectName } from './format.js';

const pollIntervalMs = 1000;
// A peer that is frozen accepts connections, and never answers.
const pollTimeoutMs = 4000;
export const sampleWindowMs = 120_000;

/** Dispatches "poll" after each poll, and "mutation" after this page has changed something. */
export const updates = new EventTarget();

/** error is the failure of the last poll. samples has one item for each poll of the last sampleWindowMs. The sidebar loads copiesSummary. */
export const state = { status: null, projects: [], error: null, samples: [], mutationCount: 0, copiesSummary: null };

export const findProject = (remotePath) => state.projects.find((project) => project.name === getProjectName(remotePath));

function recordSample(status) {
  const time = Date.now();
  const previous = state.samples.at(-1);
  // A counter that has decreased belongs to a restarted peer.
  const computeRate = (counter) => (previous ? (Math.max(0, status[counter] - previous.status[counter]) * 1000) / Math.max(1, time - previous.time) : 0);
  state.samples = state.samples.filter((sample) => time - sample.time <= sampleWindowMs);
  state.samples.push({ time, status, sendRate: computeRate('sent_bytes'), receiveRate: computeRate('received_bytes') });
}

async function loadState() {
  try {
    const signal = AbortSignal.timeout(pollTimeoutMs);
    const [status, { projects }] = await Promise.all([getJson('/v1/status', signal), getJson('/v1/projects', signal)]);
    Object.assign(state, { status, projects, error: null });
  } catch (error) {
    state.error = error instanceof ApiError ? error : createUnreachableError();
  }
}

/** Resolves after the first poll. Later ones are skipped while the tab is hidden. */
export async function startPolling() {
  if (!document.hidden || !state.status) {
    await loadState();
    if (!state.error) recordSample(state.status);
    updates.dispatchEvent(new Event('poll'));
  }
  setTimeout(startPolling, pollIntervalMs);
}

export async function announceMutation() {
  await loadState();
  state.mutationCount++;
  updates.dispatchEvent(new Event('mutation'));
}
