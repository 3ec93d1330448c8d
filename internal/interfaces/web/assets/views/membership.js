// Revokes devices and removes members, after showing the effect.

import { commitChange, showDialog } from '../actions.js';
import { sendJson } from '../api.js';
import { renderHint, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCount } from '../format.js';
import { formatSentence } from '../messages.js';

const maxListedFiles = 5;
const formatDevices = (devices) => devices.map((device) => `${device.name} (${device.member})`).join(', ');
const renderWarnings = (warnings = []) => warnings.map((warning) => renderNotice('warning', formatSentence(warning)));

/** projects are those in which only the departing devices may hold some files. */
export function renderFilesAtRisk(projects) {
  const renderProject = ({ project, short, reasons }) =>
    renderNotice(
      'danger',
      html.strong(`Only these devices may hold some files of “${project}”`),
      reasons?.map((reason) => html.p(formatSentence(reason))),
      html.ul(short?.slice(0, maxListedFiles).map((file) => html.li(file.path))),
    );
  return projects.map(renderProject);
}

export async function showRevokeDialog(device) {
  const effect = await sendJson('POST', '/v1/revoke', { device: device.id, dry_run: true });
  showDialog({
    title: `Revoke ${device.name}?`,
    content: [
      html.p(`This cannot be undone. No device syncs with ${formatDevices(effect.revoked)} any more. What is on it stays readable to whoever has it.`),
      effect.retained.length > 0 && renderHint(`The devices that it invited stay members: ${formatDevices(effect.retained)}.`),
      device.admin && renderNotice('warning', 'If it was stolen, this is not enough, because it is an administrator. Run “pmesh recover” with the recovery key.'),
      renderWarnings(effect.warnings),
    ],
    submitLabel: 'Revoke for good',
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', '/v1/revoke', { device: device.id }), () => `Revoked ${device.name}.`),
  });
}

export async function showRemoveMemberDialog(member) {
  const { devices, warnings, at_risk: atRisk } = await sendJson('POST', '/v1/members/remove', { member, dry_run: true });
  showDialog({
    title: `Remove ${member} from the mesh?`,
    content: [html.p(`This cannot be undone. It revokes ${formatDevices(devices)}.`), renderFilesAtRisk(atRisk ?? []), renderWarnings(warnings)],
    submitLabel: 'Remove for good',
    isDestructive: true,
    submit: () =>
      commitChange(sendJson('POST', '/v1/members/remove', { member, force: atRisk?.length > 0 }), (removal) => `Removed ${member} and ${formatCount(removal.devices.length, 'device')}.`),
  });
}
