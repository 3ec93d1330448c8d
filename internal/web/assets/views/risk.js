// Tells which projects have too few copies.

import { formatCopies } from '../format.js';

/**
 * Returns the tone, label and advice for a project at risk, or null. summary is the response of GET /v1/copies.
 * Without it only the number of keepers counts.
 */
export function assessRisk(project, summary) {
  const shortage = summary?.below_min_copies.find((item) => item.project === project.name);
  if (project.keeper_count === 0) return { tone: 'danger', label: 'No keeper', advice: 'No device keeps this project, so it may have no full copy. Keep it here, or ask another member to.' };
  if (project.keeper_count === 1) return { tone: 'danger', label: 'Only one keeper', advice: 'One failed disk could lose this project. A second device should keep it.' };
  if (summary?.unchecked?.includes(project.name)) return { tone: 'warning', label: 'Copies not counted', advice: 'Too few devices confirm all of it. Check its copies to count each file.' };
  if (!shortage) return null;
  if (shortage.catching_up) return { tone: 'neutral', label: 'Copies not counted', advice: 'They can be counted once this device has caught up.' };
  return {
    tone: shortage.copy_count <= 1 ? 'danger' : 'warning',
    label: `${shortage.copy_count} of ${formatCopies(summary.min_copies)}`,
    advice: shortage.keeper_count < summary.min_copies ? 'Ask another member to keep this project.' : 'Some devices that keep it are out of reach, or lack files. Check its copies to see which.',
  };
}
