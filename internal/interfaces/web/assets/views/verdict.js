// Shows the peer's answer to "is it safe to erase this card?". Nothing here decides it.

import { commitChange, createButton, explainErrors, showDialog, showToast } from '../actions.js';
import { buildUrl, getMeshJson, sendJson } from '../api.js';
import { renderActions, renderBadge, renderHint, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCopies, formatCount, formatFiles, formatTime } from '../format.js';
import { createLimiter } from '../limiter.js';
import { formatSentence } from '../messages.js';
import { forgetRefusal, listRefusedNames } from '../refused-selections.js';
import { createRegion } from '../region.js';
import { announceMutation } from '../state.js';
import { adviseOnCopies, hasUnreachableDevice, recommendedCopyCount } from './copies.js';

/** Starts the source of the placeholder for the names that a directory picker may have omitted. */
export const omissionPrefix = 'Names that the folder picker may have omitted from';
const omissionAdvice = 'On this system the folder picker omits names that are not valid Unicode. If the original has no more files than the upload, dismiss this under “Check copies”. A folder that you drop on the page needs no such check.';
const maxListedUploads = 8;
const maxListedFiles = 3;
const unsafeTitle = 'Do not erase the original yet';
const verifiableStates = ['unverified', 'verification_failed', 'safe'];
// The order is that of urgency.
const stateBadges = {
  unsaved: ['warning', 'Not finished'],
  changed: ['danger', 'Changed'],
  verification_failed: ['danger', 'Failed'],
  placeholder: ['warning', 'Not finished'],
  expired: ['warning', 'Expired'],
  empty: ['neutral', 'No files'],
  unknown: ['neutral', 'Unknown'],
  too_few_copies: ['warning', 'Too few copies'],
  verifying: ['info', 'Verifying'],
  unverified: ['info', 'Not verified'],
  safe: ['success', 'Verified'],
};
const regionOptions = {
  intervalMs: 2000,
  loadingText: 'Asking the other devices…',
  unknownText: `${unsafeTitle}: its copies cannot be checked while pmesh is not answering.`,
  expires: (list) => list.safe_to_erase,
  hasTimedOut: (list) => list.uploads.some((verdict) => hasUnreachableDevice(verdict.copies)),
};
// The panel has a region and a button for each upload, which must not delay the requests of other views.
const limitUploadVerdicts = createLimiter(2);
const limitVerifications = createLimiter(1);

const requestVerification = (url) => limitVerifications(() => getMeshJson(url)).finally(announceMutation);
const rankUrgency = (verdict) => Object.keys(stateBadges).indexOf(verdict.state);
const sumField = (verdicts, field) => verdicts.reduce((sum, verdict) => sum + verdict[field], 0);

function adviseOnVerdict(verdict) {
  const { state, blocking_files: paths = [] } = verdict;
  const examples = `${paths.slice(0, maxListedFiles).join(', ')}${paths.length > maxListedFiles ? ' and others' : ''}`;
  if (state === 'unsaved') return `Missing: ${examples}. If the upload has stopped, upload the same folder again.`;
  if (state === 'placeholder') return 'If it has stopped, start it again or dismiss it.';
  if (verdict.placeholder_ids) return 'Finish that upload, or dismiss it under “Check copies”.';
  if (state === 'expired') return 'Upload the original again if you still have it, and dismiss this upload.';
  if (state === 'changed') return `See the history of ${examples}, or upload the original again.`;
  if (state === 'too_few_copies') return adviseOnCopies(verdict.copies, verdict.required_copy_count);
  if (state === 'verification_failed') return 'Damaged copies are repaired from intact ones. Verify again later.';
  return state === 'unverified' ? 'Verify the copies before you erase the original.' : '';
}

function renderRefusal(names) {
  const dismissRefusal = () => {
    forgetRefusal(names);
    return announceMutation();
  };
  return renderNotice(
    'warning',
    html.strong(unsafeTitle),
    html.p(`“${names.join('”, “')}” was chosen again later, and that upload did not start. If it is a different card, upload it.`),
    renderActions(createButton('It was the same card', dismissRefusal)),
  );
}

function renderSummary({ safe_to_erase: isSafe, reason, uploads, refusedNames }) {
  if (isSafe && refusedNames.length > 0) return renderRefusal(refusedNames);
  if (isSafe) {
    const [oldest] = uploads.toSorted((left, right) => new Date(left.verified_at) - new Date(right.verified_at));
    const sources = uploads.length === 1 ? `“${oldest.source}”` : `the ${uploads.length} uploads below`;
    const deviceCount = Math.min(...uploads.map((verdict) => verdict.required_copy_count));
    const contents = formatFiles(sumField(uploads, 'file_count'), sumField(uploads, 'byte_count'));
    return renderNotice(
      'success',
      html.strong('Safe to erase the original'),
      html.p(`${formatCount(deviceCount, 'device')} checked every byte of ${sources}, ${contents}, on ${formatTime(oldest.verified_at)}.`),
      html.p(`This covers only ${contents}. Check that the original has no more.`),
    );
  }
  const [verdict] = uploads.toSorted((left, right) => rankUrgency(left) - rankUrgency(right));
  if (verdict.safe_to_erase) return renderNotice('warning', html.strong(unsafeTitle), html.p(formatSentence(reason)));
  if ([verdict.source, verdict.reason].some((text) => text?.includes(omissionPrefix))) return renderNotice('warning', html.strong(unsafeTitle), html.p(omissionAdvice));
  return renderNotice(stateBadges[verdict.state][0], html.strong(unsafeTitle), html.p({ 'data-state': verdict.state }, `“${verdict.source}”: ${verdict.reason}. ${adviseOnVerdict(verdict)}`));
}

function showDismissDialog(verdict) {
  showDialog({
    title: `Dismiss the upload of “${verdict.source}”?`,
    content: html.p(`${formatSentence(verdict.reason)} Its saved files stay, but pmesh stops reporting on it. Keep its original, unless you no longer need it.`),
    submitLabel: 'Dismiss upload',
    isDestructive: true,
    submit: () => commitChange(sendJson('DELETE', buildUrl('uploads', verdict.id)), () => `Dismissed the upload of “${verdict.source}”.`),
  });
}

function renderUpload(verdict) {
  const isDismissible = ['placeholder', 'expired', 'empty', 'unsaved', 'changed'].includes(verdict.state);
  return renderListItem(
    verdict.source,
    [verdict.file_count > 0 && `${formatFiles(verdict.file_count, verdict.byte_count)} · `, html.span({ class: 'nowrap' }, formatTime(verdict.declared_at))],
    renderBadge(...stateBadges[verdict.state]),
    isDismissible && createButton('Dismiss', () => showDismissDialog(verdict), { class: 'quiet', 'data-key': verdict.id, 'aria-label': `Dismiss ${verdict.source}` }),
  );
}

function createVerifyButton(verifyCopies) {
  return createButton('Verify copies', verifyCopies, { icon: 'check', title: 'Each device reads its whole copy, which takes a while for large files.' });
}

/** Returns a button that verifies the uploads that need it or, if all are safe, all of them again. */
function createUploadsButton(uploads) {
  const verifiable = uploads.filter((verdict) => verifiableStates.includes(verdict.state));
  const unverified = verifiable.filter((verdict) => !verdict.safe_to_erase);
  const verifyUploads = async () => {
    for (const { id } of unverified.length > 0 ? unverified : verifiable) await requestVerification(buildUrl('uploads', id, { verify: true }));
  };
  return verifiable.length > 0 && renderActions(createVerifyButton(verifyUploads));
}

/** Verifies the files at or below path, of which this device has no upload. */
async function verifyPath(path) {
  const report = await requestVerification(buildUrl('copies', path, { verify: true, minimum: recommendedCopyCount }));
  const contents = formatFiles(report.file_count, report.byte_count);
  if (report.file_count === 0) showToast('There are no files here to verify.', 'info');
  else if (report.below_minimum_count === 0) showToast(`${formatCopies(report.copy_count)} of ${contents} are intact.`);
  else showToast(`Only ${formatCopies(report.copy_count)} of ${contents} could be verified.`, 'danger');
}

export function renderPathVerdict(path) {
  const renderList = (list) => {
    if (list.uploads.length === 0) {
      return [renderActions(createVerifyButton(() => verifyPath(path))), html.small({ class: 'no-upload muted' }, 'Only the device that a card was uploaded to can call it safe to erase. This one has no such upload here.')];
    }
    const uploads = list.uploads.toSorted((left, right) => rankUrgency(left) - rankUrgency(right));
    return [
      renderSummary(list),
      html.ul({ class: 'list' }, uploads.slice(0, maxListedUploads).map(renderUpload)),
      uploads.length > maxListedUploads && renderHint(`And ${formatCount(uploads.length - maxListedUploads, 'more upload')}.`),
      createUploadsButton(uploads),
    ];
  };
  const load = async (signal) => simplifyVerdicts(await getMeshJson(buildUrl('verdicts', path), signal));
  return html.div({ class: 'stack verdict', 'aria-live': 'polite' }, createRegion({ ...regionOptions, load, render: renderList }));
}

export function renderUploadVerdict(id) {
  const load = async (signal) => {
    const verdict = await limitUploadVerdicts(() => getMeshJson(buildUrl('uploads', id), signal)).catch(explainErrors({ not_found: 'This upload was dismissed or repeated, so it has no verdict.' }));
    return simplifyVerdicts({ safe_to_erase: verdict.safe_to_erase, uploads: [verdict] });
  };
  return createRegion({ ...regionOptions, load, render: (list) => [renderSummary(list), createUploadsButton(list.uploads)] });
}

/** Drops the counts that are not shown. They name whichever devices answered first, and each change would render again. */
function simplifyVerdicts(list) {
  return { ...list, refusedNames: listRefusedNames(list.uploads), uploads: list.uploads.map((verdict) => ({ ...verdict, copies: verdict.state === 'too_few_copies' ? verdict.copies : undefined })) };
}
